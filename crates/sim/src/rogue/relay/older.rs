//! Channels from before 0.6.0, which no phone opens any more and many still have.

use serde::Serialize;
use tallyfern_channel::tx::{Commitment, reserve};
use tallyfern_channel::{Channel, State};
use tallyfern_wire::channel::{ChannelKind, Side};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::diary::{DiaryKey, DiaryPage, Excerpt};

use super::Host;
use super::moves::Move;
use crate::cheats::Job;
use crate::{Action, Party, World};

const OLDER: ChannelKind = ChannelKind::SoloClaimPhone;

fn replace<T: Serialize>(bytes: &mut Vec<u8>, old: &T, new: &T) {
    let (old, new, mut from) = (codec::encode(old), codec::encode(new), 0);
    while let Some(at) = bytes[from..].windows(old.len()).position(|it| it == old) {
        bytes.splice(from + at..from + at + old.len(), new.iter().copied());
        from += at + new.len();
    }
}

/// Rewrites `channel` wherever `bytes` have it, as if it had been opened as the older kind.
fn age(bytes: &mut Vec<u8>, channel: &Channel, their_key: &SignKey) {
    let (terms, state, side) = (channel.terms(), channel.state(), channel.side());
    let (mut older_terms, mut balances) = (terms.clone(), state.balances);
    older_terms.kind = OLDER;
    balances[Side::Host] += reserve(terms.kind) - reserve(OLDER);
    let older_state = State { balances, ..state.clone() };
    let signed = channel.publishable().their_commitment.as_ref().expect("it is publishable");
    let older = Commitment::pair(&older_terms, &older_state);
    let splits = older.host.split_digest().zip(older.guest.split_digest());
    let splits = splits.map(|(host, guest)| [host, guest].map(|it| their_key.sign(it)));
    for (old, new) in channel.publishable().their_splits.iter().zip(&splits) {
        [old.host, old.guest].iter().zip(new).for_each(|(old, new)| replace(bytes, old, new));
    }
    channel.exit().into_iter().for_each(|exit| replace(bytes, &Some(exit), &None));
    let signature = their_key.sign(older[side].digest());
    replace(bytes, terms, &older_terms);
    replace(bytes, &(state.number, state.balances), &(state.number, balances));
    replace(bytes, &signed.commitment, &signature);
}

/// The phone has written the channel into its diary already, so each page is aged as it is read.
fn age_diary(world: &mut World, phone: usize, channel: Channel, their_key: SignKey) {
    let root = world.env.shape.seed_of(Party::Phone(phone)).derive("diary", &[]);
    let (key, sealing) = (DiaryKey::new(root.derive("key", &[])), root.derive("pages", &[]));
    let aged = move |page: &DiaryPage| {
        let (nonce, sealed) = page.sealed.split_first_chunk()?;
        let mut plain = sealing.open(*nonce, &[], sealed)?;
        let length = plain.len();
        age(&mut plain, &channel, &their_key);
        plain.resize(length, 0);
        let sealed = [&nonce[..], &sealing.seal(*nonce, &[], plain)].concat();
        Some(DiaryPage::new(&key, page.id, page.keep_from, sealed))
    };
    world.tap(move |frame, _| {
        if let (Party::Tower(_), Party::Phone(_)) = (frame.from, frame.to)
            && let Ok(Excerpt { pages, next }) = codec::decode_padded(&frame.bytes)
            && !pages.is_empty()
            && let Some(pages) = pages.iter().map(&aged).collect()
        {
            frame.bytes = codec::encode(&Excerpt { pages, next });
        }
        Action::Pass
    });
}

impl Host {
    /// Only while both sides have nothing but the first state, and the phone is asleep.
    pub(super) fn age_a_channel(&mut self, world: &mut World) -> Option<()> {
        let phone = self.dice.any(world.honest_phones())?;
        let theirs = world.wallet(phone).channel().filter(|it| it.keys().has_seed())?.clone();
        let line = self.lines.get_mut(&theirs.terms().tag())?;
        let mut inputs = world.env.history.broadcasts.values().flat_map(|tx| &tx.input);
        let is_new = line.kept.len() == 1
            && line.splice.is_none()
            && line.backed_up.is_none()
            && theirs.terms().kind.has_bell()
            && !world.phone(phone).is_online()
            // Its commitment may be on its way to the chain.
            && world.wallet(phone).closes().all(|(it, _)| it.terms() != theirs.terms())
            && line.is_unspent(world.ledger())
            && !world.ledger().in_mempool(Job::new(&line.channel).commitment(world.ledger()).compute_txid())
            && inputs.all(|it| it.previous_output != theirs.terms().funding);
        (is_new && self.dice.plays(&world.env, Move::OlderKind)).then_some(())?;

        let (mut store, mut own) = (world.image(phone).0, codec::encode(&line.channel));
        age(&mut store.account, &theirs, line.channel.keys().signer());
        age(&mut own, &line.channel, theirs.keys().signer());
        age_diary(world, phone, theirs, line.channel.keys().signer().clone());
        line.channel = codec::decode(&own).expect("it has the same form");
        line.kept = vec![line.channel.clone()];
        world.env.phone_stores[phone] = store;
        world.restart_phone(phone);
        Some(())
    }
}
