//! Taking a later directory. The store stays open, and the watch goes on.

use tallyfern_wire::crypto::{DhKey, DhPublic};
use tallyfern_wire::directory::TowerEntry;
use tallyfern_wire::groups::GroupStatus;

use super::Tower;
use crate::askers::Askers;
use crate::desk::Desk;
use crate::io::Output;
use crate::repair::Mates;
use crate::settings::Settings;
use crate::store::Store;

impl Settings {
    pub(super) fn new_desk(&self) -> Desk {
        let link_key = DhKey::new(*self.link_keys.current().secret());
        Desk::new(self.directory.clone(), link_key, self.directory.group_status(self.group()))
    }

    /// All that its desk and its links to other towers are made from.
    fn footing(&self) -> (DhPublic, GroupStatus, Vec<&TowerEntry>) {
        let status = self.directory.group_status(self.group());
        (self.link_keys.current().public(), status, self.sources().collect())
    }
}

impl<S: Store> Tower<S> {
    /// If it returns true, the tower has forgotten every link, as at a start: close them all, and
    /// dial its sources anew. Otherwise it closes only those whose callers are now somebody else.
    #[must_use]
    pub fn take_settings(&mut self, later: Settings) -> bool {
        let earlier = std::mem::replace(&mut self.settings, later);
        self.archive.share_anew(self.settings.quotas, self.settings.directory.relays.len());
        if earlier.footing() != self.settings.footing() {
            (self.desk, self.mates) = (self.settings.new_desk(), Mates::new(&self.settings));
            (self.askers, self.callers) = (Askers::default(), Default::default());
            return true;
        }
        self.desk.set_directory(self.settings.directory.clone());
        for (connection, key) in self.callers.clone() {
            if earlier.role_of(&key) != self.settings.role_of(&key) {
                self.forget(connection);
                self.outputs.push(Output::Close(connection));
            }
        }
        false
    }
}
