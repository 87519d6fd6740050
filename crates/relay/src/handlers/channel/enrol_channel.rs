//! Keeping the record of a channel from the moment when the relay signs its funding.

use bitcoin::Transaction;
use tallyfern_channel::{Funded, Violation, require};
use tallyfern_wire::Tag;
use tallyfern_wire::channel::Open;

use crate::borrows::EnrolChannelHandler;
use crate::effects::Due;
use crate::parts::channels::{ChannelRecord, Offered, Party, Phase, Unconfirmed};
use crate::parts::sessions::Session;

/// Well above a funding with all the coins that both sides may bring.
const MAX_FUNDING_VBYTES: usize = 5000;

impl EnrolChannelHandler<'_> {
    pub fn add_channel(&mut self, party: Party, funded: Funded, replaces: Option<Tag>) -> Tag {
        let Funded { channel, inputs, is_free_deposit } = funded;
        let first_room = channel.state().balances.host;
        let funding = Unconfirmed::new(inputs, replaces);
        let (channel, phase) = (channel.into(), Phase::Funding(Box::new(funding)));
        let signed_at = self.chain.height();
        let old = replaces.and_then(|old| self.channels.get(&old));
        let has_had_grant = old.is_some_and(|old| old.has_had_grant);
        let record = ChannelRecord {
            party,
            channel,
            phase,
            signed_at,
            first_room,
            has_had_grant,
            is_free_deposit,
            grant_rounds: [None; 2],
        };
        let tag = self.channels.add(record);
        if let Some(old) = replaces {
            self.channels.set_phase(old, Phase::Splicing);
        }
        if let Party::Phone { id, index, .. } = party {
            self.loans.open_account(id, self.members);
            self.members.enrol(id, index, self.sessions.of(&id).map(Session::taken));
            replaces.into_iter().for_each(|old| {
                self.loans.note_top_up(id, old, tag, self.chain, self.channels, self.mail)
            });
        }
        self.enter_phase().take_up_channel(tag);
        self.loans.recount(party, self.channels, self.recent);
        tag
    }

    /// The whole transaction of one of `candidates`.
    pub fn on_funding_signed(
        &mut self,
        candidates: impl IntoIterator<Item = Tag>,
        tx: Transaction,
    ) {
        let txid = tx.compute_txid();
        let lacks_it = |tag: &Tag| {
            self.channels.funding(tag).is_some_and(|funding| funding.tx.is_none())
                && self.channels.get(tag).is_some_and(|it| it.channel.terms().funding.txid == txid)
        };
        if let Some(tag) =
            candidates.into_iter().find(lacks_it).filter(|_| tx.vsize() <= MAX_FUNDING_VBYTES)
        {
            self.channels.on_funding_signed(&tag, tx);
            self.effects.watch((0, Due::Funding(tag)));
        }
    }

    /// The host signs, and from then on keeps the channel's record.
    pub fn fund(
        &mut self,
        offered: Option<Box<Offered>>,
        commit: Open,
    ) -> Result<(Tag, Open), Violation> {
        let Offered { draft, party, replaces, .. } =
            *offered.ok_or(Violation("an opening message out of turn"))?;
        self.utxos.release_stake(draft.stake());
        // A record must never be replaced.
        require(self.channels.get(&draft.tag()).is_none(), "a channel is opened twice")?;
        require(
            replaces.is_none_or(|old| self.channels.can_splice(&old)),
            "the channel is closing",
        )?;
        let (funded, answer) = draft.fund(commit)?;
        Ok((self.add_channel(party, funded, replaces), answer))
    }
}
