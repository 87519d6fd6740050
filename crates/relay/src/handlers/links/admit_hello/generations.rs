//! Ending a lost phone's channels when its words are restored, and turning that phone away (R8).

use tallyfern_wire::PhoneId;
use tallyfern_wire::backup::Generation;

use crate::borrows::AdmitHelloHandler;

impl AdmitHelloHandler<'_> {
    /// A wallet says its generation before it can open a channel, so a replayed hello closes nothing
    /// more. Strangers leave no record.
    pub(super) fn admit_generation(&mut self, phone: PhoneId, generation: Option<Generation>) {
        let Some(generation) = generation.filter(|_| self.members.has(&phone)) else {
            return;
        };
        if self.members.is_new_generation(&phone, generation) {
            let current = self.channels.current(&phone).into_iter();
            let earlier = current
                .chain(self.channels.attempts(phone))
                .chain(self.channels.closing(phone))
                .collect();
            self.members.on_restore(phone, generation, earlier);
        }
        self.close_channel().close_earlier_channels(phone);
    }
}
