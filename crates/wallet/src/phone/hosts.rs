//! The servers' IP addresses, kept in the wallet's file: a new process then waits for no name server.

use tallyfern_net::names::{self, Hosts};

use super::Phone;

impl Phone {
    /// They only save time, so a row that cannot be read or written stops nothing.
    fn stored_hosts(&self) -> Hosts {
        self.store.hosts().unwrap_or_default()
    }

    /// Why a call to the chain has had no answer yet, if that lies with the name servers.
    pub fn chains_name_trouble(&self) -> Option<String> {
        self.wallet
            .parts
            .directory
            .chain_addresses()
            .find_map(names::trouble)
            .map(|cause| cause.to_string())
    }

    pub(super) fn recall_hosts(&self) {
        names::assume(self.stored_hosts());
    }

    pub(super) fn keep_hosts(&self) {
        let hosts = names::known(self.wallet.parts.directory.addresses());
        if !self.write_failed
            && hosts != self.stored_hosts()
            && let Err(error) = self.store.set_hosts(&hosts)
        {
            tracing::debug!(%error, "the servers' addresses were not kept");
        }
    }
}
