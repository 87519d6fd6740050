//! A server's later directory counts only once the chain has been asked who signs now.

use std::collections::BTreeSet;

use tallyfern_wire::directory::SignedDirectory;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{codec, frame};

use crate::io::{Input, Output};
use crate::wallet::Wallet;

impl Wallet {
    /// Hands back an input that need not wait. To the rest of the wallet, a held link is only slow.
    pub(super) fn hold_for_signer(&mut self, input: Input) -> Option<Input> {
        let (now_ms, check) = (self.parts.context.now_ms(), self.parts.chain.directory_check());
        let link = match &input {
            _ if !self.parts.context.is_online() || self.parts.ownership.is_inert() => {
                return Some(input);
            }
            Input::Frame { link, .. } | Input::Closed { link } if check.holds(*link) => *link,
            Input::Frame { link, bytes } if !check.is_fresh(now_ms) && self.has_news(bytes) => {
                *link
            }
            Input::Chain(answer) if check.is_asked() => {
                let latest = answer.iter().filter_map(|it| it.directory.as_deref());
                latest.for_each(|signed| _ = self.parts.learning().on_directory(signed));
                let held = self.parts.chain.directory_check_mut().end(now_ms);
                let inputs = held.into_iter().map(|(_, input)| input).chain([input]);
                inputs.for_each(|input| self.handle(now_ms, input));
                return None;
            }
            _ => return Some(input),
        };
        let check = self.parts.chain.directory_check_mut();
        check.want(now_ms);
        if check.hold(link, input) {
            return None;
        }
        self.parts.effects.output(Output::Close { link });
        Some(Input::Closed { link })
    }

    /// Whether a relay's or a tower's frame has a later directory.
    fn has_news(&self, bytes: &[u8]) -> bool {
        let own = &self.parts.directory;
        // Most frames are spared a second decoding.
        if !bytes.array_windows().any(|it| *it == own.authority.0) {
            return false;
        }
        let of_relay = frame::messages(bytes).into_iter().flatten().filter_map(|it| match it {
            ToPhone::Directory(signed) => Some(*signed),
            _ => None,
        });
        let is_later = |signed: SignedDirectory| {
            signed.verified(Some(&own.authority)).is_ok_and(|it| it.is_later_than(own))
        };
        of_relay.chain(codec::decode_padded(bytes)).any(is_later)
    }

    pub(super) fn advance_directory_check(&mut self) {
        let (now_ms, parts) = (self.parts.context.now_ms(), &mut self.parts);
        let check = parts.chain.directory_check_mut();
        if parts.link.session().is_some_and(|it| it.refresh.is_pending()) {
            check.want(now_ms);
        }
        if parts.directory_lookup.finds_nobody() {
            check.look_up(now_ms);
        }
        if check
            .gives_up_at_ms(parts.context.online_since_ms())
            .is_some_and(|it| parts.effects.is_due(&parts.context, it))
        {
            // No frame may come in mid-turn, so these servers are dialled again.
            for link in BTreeSet::from_iter(check.end(now_ms).into_iter().map(|(link, _)| link)) {
                self.parts.effects.output(Output::Close { link });
                self.handle(now_ms, Input::Closed { link });
            }
        }
    }
}
