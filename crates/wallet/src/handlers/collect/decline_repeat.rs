//! Declining the letter of a payment that has been paid before. A relay that offers one again
//! would pay it again, and the user would take one payment for two.

use tallyfern_wire::PaymentHash;

use crate::borrows::DeclineRepeatHandler;
use crate::records::home::Home;
use crate::records::incoming::{Incoming, IncomingStage};
use crate::records::repeats::{is_kept, kept_key};

impl DeclineRepeatHandler<'_> {
    pub fn decline_repeats<E>(
        &mut self,
        mut is_stored: impl FnMut(&PaymentHash) -> Result<bool, E>,
    ) -> Result<(), E> {
        self.incoming.doubt_second_lapses(&mut is_stored, self.effects)?;
        self.decline_false_letters();
        let mut hashes = self.unopened.new_locked_letters();
        hashes.extend(self.link.session_mut().into_iter().flat_map(|it| it.inbox.take_new()));
        // One that came while its payment was open is judged again by how that ends.
        hashes.extend(self.link.session().into_iter().flat_map(|it| it.inbox.freed(self.incoming)));
        for hash in hashes {
            let is_received =
                |got: &Incoming| got.face.hash == hash && got.stage == IncomingStage::Received;
            let is_just_kept =
                self.incoming.finished().any(|got| got.face.hash == hash && is_kept(got));
            // No channel lists these, so any reorg may have taken one back.
            let has_kept = !self.channels.homes().any(Home::was_undone)
                && (is_just_kept || is_stored(&kept_key(&hash))?);
            if has_kept {
                self.acknowledge_end().decline_kept(hash);
            } else if self.incoming.finished().any(is_received) || is_stored(&hash)? {
                self.acknowledge_end().decline_repeat(hash);
            }
        }
        Ok(())
    }

    /// A payer can write other letters with an accepted payment's hash, even before it is accepted.
    fn decline_false_letters(&mut self) {
        let shown = self.accepted.iter().flat_map(|it| {
            let in_inbox =
                self.link.session().and_then(|session| session.inbox.face(&it.face.hash));
            in_inbox.into_iter().chain(self.unopened.locked_face(&it.face.hash))
        });
        for face in Vec::from_iter(shown.filter(|&it| self.accepted.is_displaced_by(it))) {
            self.acknowledge_end().decline_repeat(face.hash);
        }
    }
}
