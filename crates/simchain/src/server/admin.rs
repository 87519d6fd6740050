//! The chain's side of the admin interface.

use std::sync::Arc;

use tallyfern_admin::{Role, Source};

use super::node::Node;

pub(super) struct Clerk(pub Arc<Node>);

impl Source for Clerk {
    async fn status(&self) -> anyhow::Result<Role> {
        self.0.status().await.map(Role::Chain)
    }
}
