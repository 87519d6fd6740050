//! How far a session has got from its spliced channel into the new one.

use tallyfern_wire::Tag;
use tallyfern_wire::envelope::Finding;
use tallyfern_wire::phone::ToPhone;

#[derive(Clone, Copy, Default)]
pub(crate) enum Switch {
    #[default]
    None,
    /// The phone has revoked the old channel, and its upload follows.
    Asked(Tag),
    /// So many more towers must store the upload with this number.
    Covering { new: Tag, request: u32, lacks: usize },
    /// The relay has gone ahead, and the phone has yet to say that it has followed.
    Ahead,
}

impl Switch {
    /// A tower says `Spent` of a spliced channel's upload once it has stored it.
    pub fn on_told(&mut self, message: &ToPhone) {
        if let Self::Covering { request, lacks, .. } = self
            && let ToPhone::Attestation { request: answered, attestation, .. } = message
            && request == answered
            && matches!(attestation.finding, Finding::Good | Finding::Spent)
        {
            *lacks = lacks.saturating_sub(1);
        }
    }

    pub fn on_asked(&mut self, new: Tag) {
        *self = Self::Asked(new);
    }

    pub fn on_upload(&mut self, request: u32, quorum: usize) {
        if let Self::Asked(new) | Self::Covering { new, .. } = *self {
            *self = Self::Covering { new, request, lacks: quorum };
        }
    }

    /// The new channel, once enough towers have stored the upload.
    pub fn covered(&self) -> Option<Tag> {
        if let Self::Covering { new, lacks: 0, .. } = *self { Some(new) } else { None }
    }

    pub fn go_ahead(&mut self) {
        *self = Self::Ahead;
    }

    /// The phone has switched. Tells whether the relay had gone ahead.
    pub fn finish(&mut self) -> bool {
        matches!(std::mem::take(self), Self::Ahead)
    }
}
