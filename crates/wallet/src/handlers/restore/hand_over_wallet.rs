//! Moving to a new phone with the old one in hand, and no close (R8).
//!
//! The new phone makes a revocation seed and shows only its first hashes. The old one splices into
//! those, so it can never revoke in the new channel, and then seals all that it knows for its heir.

use crate::borrows::HandOverWalletHandler;
use crate::io::Event;
use crate::records::custody::{HandoverError, Heir, Role};
use crate::records::home::Custody;

impl HandOverWalletHandler<'_> {
    pub fn hand_over(&mut self, heir: Heir) -> Result<(), HandoverError> {
        let is_signed =
            self.channels.next.as_ref().is_some_and(|it| it.home.custody == Custody::Heir)
                || self.link.session().is_some_and(|it| it.application.is_under_way());
        let fitting = Heir::new(&self.settings.seed, self.directory, heir.hashes);
        match self.ownership.role {
            _ if heir.mac != fitting.mac => Err(HandoverError::OtherWords),
            Role::HandedOver(named) if named.is_same_phone(&heir) => Ok(()),
            _ if self.ownership.read_only().is_some() => Ok(self.ownership.check_writer()?),
            Role::Giving(named) if named == heir => Ok(()),
            _ if heir != fitting => Err(HandoverError::OtherNetwork),
            Role::Giving(named) if !named.is_same_phone(&heir) && is_signed => {
                Err(HandoverError::OtherHeir)
            }
            _ if self.recovery.restore.is_some() => Err(HandoverError::Restoring),
            _ => {
                self.ownership.take_role(Role::Giving(heir));
                Ok(())
            }
        }
    }

    /// The old phone's work ends once it has no channel in which it could still revoke.
    pub fn finish_handover(&mut self) {
        let is_given = self.channels.next.is_none()
            && self.channels.home.as_ref().is_none_or(|home| home.custody == Custody::Heir);
        let Some(heir) =
            self.ownership.named_heir().filter(|_| is_given && !self.ownership.is_inert())
        else {
            return;
        };
        self.ownership.take_role(Role::HandedOver(heir));
        self.channels.erase_ended_seeds();
        self.effects.emit(Event::HandedOver);
    }
}
