//! Changing the operator's rules for its customers.

use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::policy::Policy;

use super::Deployment;
use crate::roster::Change;

impl Deployment {
    pub fn set_policy(&mut self, policy: &Policy, key: &SignKey) -> anyhow::Result<()> {
        self.state.plan.changes.push(Change::Policy { policy: policy.into() });
        self.save(Some(key))
    }
}
