//! What a tower does with a claim record that a mate offers (R15).

use tallyfern_wire::TowerId;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::gate::{Slot, Term};
use tallyfern_wire::secrets::{LinkKeys, MAX_LINK_KEYS};
use tallyfern_wire::stamp::Claim;
use tallyfern_wire::tower::Ticket;

use super::memo::Memo;
use super::offers::{Offer, Reply, own_shares, with_key};
use super::witnesses::Witnesses;
use crate::archive::{Archive, Bearer, Filed, Funding, Intake, Room};
use crate::store::{Result, Store};

/// What comes with a record. A tower passes on the next of these, which its mates take for longer.
/// So a colluder cannot pick a block at which one honest tower takes a record and the next does not.
#[derive(Clone, Copy)]
enum Gift {
    Nothing,
    /// A share, which has opened this key.
    Share(Secret),
    Key(Secret),
}

/// An offer of a record that the phone has written for this tower's group.
struct Genuine {
    slot: Slot,
    term: Term,
    gift: Gift,
    is_marked: bool,
    /// The one that its stamp names.
    ticket: Ticket,
}

fn examine(
    (link_keys, memo): (&LinkKeys, &mut Memo),
    ticket: &Ticket,
    offer: &Offer,
) -> Option<Genuine> {
    let Offer { name, ticket: given, run, shares } = offer;
    let (claim, own) = own_shares((link_keys, memo), name, ticket, run)?;
    let is_marked = own.iter().any(|&share| claim.is_marked_for(share));
    let open = |&theirs| own.iter().find_map(|&own| claim.key(own, theirs));
    let gift = match run.claim {
        Claim::Opened(_, key) if is_marked => claim.open(key).map(|_| Gift::Key(key))?,
        Claim::Whole(_) if is_marked && shares.is_empty() => Gift::Nothing,
        Claim::Whole(_) => Gift::Share(shares.iter().take(MAX_LINK_KEYS).find_map(open)?),
        _ => return None,
    };
    let slot = name.slot(run.claim.record()?.state)?;
    // A restored wallet may have been given another relay's ticket, which a mate with no shelf took.
    let is_alike = |it: &&Ticket| (it.tag, it.uploader) == (ticket.tag, ticket.uploader);
    let mut tickets = [ticket, given].into_iter().filter(is_alike);
    let ticket = *tickets.find(|it| memo.is_stamped_by(run, &slot.stamp_key, it))?;
    Some(Genuine { slot, term: claim.term(), gift, is_marked, ticket })
}

/// The offerer may collude with the relay. So a tower gives the key only if it is sure to have the
/// time to claim, or has given its share already. The reply must wait until the record is on disk.
pub(crate) fn take_offer<S: Store>(
    archive: &mut Archive<S>,
    (directory, link_keys, memo): (&Directory, &LinkKeys, &mut Memo),
    (is_following, witnesses): (bool, &Witnesses),
    (offer, mate): (Offer, TowerId),
) -> Result<Reply> {
    let Some(on_shelf) = archive.ticket_for(directory, &offer.name, &offer.ticket)? else {
        // This tower's directory may be the older.
        return Ok(Reply::NotNow);
    };
    let Some(state) = offer.run.claim.record().map(|it| it.state) else { return Ok(Reply::Never) };
    let is_buried = archive.is_buried(&offer.name.tag)?;
    // Before the examination, as an offer that has waited has mostly been overtaken.
    if !is_buried && archive.is_revoked(&offer.name, state)? {
        return Ok(Reply::Never);
    }
    let Some(Genuine { slot, term, gift, is_marked, ticket }) =
        examine((link_keys, memo), &on_shelf, &offer)
    else {
        return Ok(Reply::Never);
    };
    // It goes on with the record, and no stamp covers its signature.
    if ticket != on_shelf && !ticket.is_valid(directory) {
        return Ok(Reply::NotNow);
    }
    let key = match gift {
        Gift::Nothing => None,
        Gift::Share(key) | Gift::Key(key) => Some(key),
    };
    let (name, run) = (offer.name, with_key(offer.run, key));
    if is_buried {
        return Ok(if is_marked { Reply::Missed } else { Reply::Never });
    }
    let (funding, tip) = (archive.funding(name.tag)?, archive.totals.cursor.height);
    let published = funding.published(slot);
    let (last_step, admits): (_, fn(_, _, _) -> _) = match gift {
        Gift::Nothing => (Intake::All, Term::admits_bare_offer),
        Gift::Share(_) => (Intake::SharesAndKeys, Term::admits_offer),
        Gift::Key(_) => (Intake::Keys, Term::admits_key),
    };
    let is_in_time = archive.totals.intake.step() <= last_step.step()
        && published.is_none_or(|published| admits(term, published, tip));
    let (bearer, room) = match published {
        // Its penalty records came with it.
        _ if archive.holds_claim(&name, slot.state)? => (None, Room::Any),
        _ if !is_in_time => return Ok(if is_marked { Reply::Missed } else { Reply::Never }),
        _ if !is_following => return Ok(Reply::NotNow),
        // The relay can fill its own quota, and a close makes room for only one run.
        Some(_) => (Some(Bearer::LateClaimant), Room::Any),
        None if funding != Funding::Unspent => return Ok(Reply::NotNow),
        // A group may retire because it is full.
        None if witnesses.is_retiring() => (Some(Bearer::Copier), Room::Copy),
        None => (Some(Bearer::Copier), Room::Quotas),
    };
    let waiting = archive.keyless.state(&name);
    // A later state's record leaves it no place to wait in.
    let needs_witness = matches!(gift, Gift::Share(_))
        && is_marked
        && waiting <= Some(slot.state)
        && !(waiting == Some(slot.state) && witnesses.allow(archive, (&name, term, false), mate));
    let shown = key.filter(|_| !needs_witness);
    let filed = bearer.map(|it| archive.file_penalties(&name, &ticket, &run, it)).transpose()?;
    let filed = match filed.filter(|&it| it > Filed::Stored) {
        Some(refusal) => refusal,
        None if shown.is_some() => archive.file_claim(&name, &ticket, &run, room)?,
        None => archive.file_keyless(&name, (&ticket, false), &run, room)?,
    };
    match filed {
        Filed::Needless | Filed::Stored if archive.holds_claim(&name, slot.state)? => {}
        Filed::Refused => return Ok(Reply::Never),
        _ => return Ok(Reply::NotNow),
    }
    archive.keys_mark = archive.mark();
    if archive.keyless.state(&name) == Some(slot.state) {
        archive.keyless.note_holder(&name, mate);
        return Ok(Reply::Held);
    }
    Ok(key.map_or(Reply::Held, Reply::Key))
}
