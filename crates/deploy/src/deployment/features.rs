//! Turning an optional feature on, and requiring it of phones.

use anyhow::ensure;
use tallyfern_wire::Height;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::features::{Features, Requirement};

use super::Deployment;

impl Deployment {
    /// Turns `feature` on, if every node runs with it. `required_from` replaces any earlier
    /// requirement of it. Safe to repeat.
    pub async fn set_feature(
        &mut self,
        feature: Features,
        required_from: Option<Height>,
        key: &SignKey,
    ) -> anyhow::Result<()> {
        let mut rules = self.state.features.clone();
        rules.on = rules.on.with(feature);
        rules.required.retain(|it| it.features != feature);
        rules.required.extend(required_from.map(|from| Requirement { features: feature, from }));
        if rules != self.state.features {
            // Taking a requirement back must not wait for a node.
            if required_from.is_some() || rules.on != self.state.features.on {
                self.check_feature(feature, required_from).await?;
            }
            self.state.features = rules;
            self.state.tower_changes += 1;
        }
        self.save(Some(key))
    }

    async fn check_feature(&self, feature: Features, from: Option<Height>) -> anyhow::Result<()> {
        let overview = self.network().overview().await;
        for report in overview.reports() {
            let (node, Some(status)) = (&report.node, &report.status) else {
                anyhow::bail!("{} does not answer, so it may lack {feature}", report.node);
            };
            let remedy = match report.replica().is_some() && feature == Features::WAKE {
                true => "set `push_gateway` under [relay] in settings.toml",
                false => "install a release that has it",
            };
            ensure!(
                status.features.contains(feature),
                "{node} runs without {feature}; {remedy}, and run `deploy apply` and `deploy restart`"
            );
            ensure!(
                from.is_none_or(|from| from > status.height()),
                "the chain is at block {}; name a later one, so that phones are warned first",
                status.height()
            );
        }
        Ok(())
    }
}
