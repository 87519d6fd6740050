//! Locking payments as notes, having them backed, and spending them again and again in any way.

use tallyfern_wire::RelayId;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::phone::{Offer, ToRelay};
use tallyfern_wire::purse::{Assignment, NoteAddress, NoteOffer, NoteTerms};

use super::moves::Dice;

/// Gives the note's offer, and all that could be said of it later.
pub(super) fn as_note(
    offer: Offer,
    key: &SignKey,
    relay: RelayId,
    dice: &mut Dice,
) -> (ToRelay, Vec<ToRelay>) {
    let Offer { face, fee, release_hash, payee_relay, notice, spare, bucket, label } = offer;
    let address =
        NoteAddress { relay: payee_relay, notice, spare, bucket: bucket.0, rider: vec![7; 40] };
    let terms =
        NoteTerms { purse: key.public(), binding: dice.one_in(2).then(|| address.binding()) };
    let astray = NoteAddress { relay: RelayId(dice.of([0, 1, 9])), ..address.clone() };
    let fates = [Some(address.clone()), Some(address), Some(astray), None];
    let assign =
        |fate| ToRelay::Assign(Assignment::sign(key, relay, vec![(face.hash, fate)]).into());
    let backings = std::iter::repeat_n(ToRelay::AskBacking(vec![face.hash]), fates.len());
    let offer = ToRelay::OfferNote(NoteOffer { face, fee, release_hash, terms, label }.into());
    (offer, backings.chain(fates.map(assign)).collect())
}
