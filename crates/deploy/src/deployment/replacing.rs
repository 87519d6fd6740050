//! Rebuilding a lost site.

use anyhow::{Context, ensure};

use super::Operation;
use super::reconciling::Reconciler;
use crate::Node;

/// Each copies a whole relay over the links between the sites, which payments use too.
const REPLICAS_AT_ONCE: usize = 4;

impl Operation<'_> {
    /// The site's nodes start empty, and copy from the other sites. Towers go first: while a group
    /// lacks one, a single dishonest tower is enough to leave a phone unguarded.
    pub async fn replace_site(&self, site: &str) -> anyhow::Result<()> {
        let is_there = |it: &str| it.eq_ignore_ascii_case(site.trim());
        let mut nodes = self.deployment.nodes();
        nodes.retain(|&node| self.deployment.site(node).is_some_and(is_there));
        ensure!(!nodes.is_empty(), "no site with nodes is called {site:?}; see `deploy list`");
        self.install(&nodes, &self.check(&nodes).await?).await?;
        let (replicas, others): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|node| matches!(node, Node::Replica(..)));
        for batch in [&others[..]].into_iter().chain(replicas.chunks(REPLICAS_AT_ONCE)) {
            let brought_up = Reconciler::to_start(self, batch).run().await;
            brought_up.context("the site is not whole yet; the same command goes on from here")?;
        }
        Ok(())
    }
}
