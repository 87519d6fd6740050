//! Opening and splicing channels.

use bitcoin::Transaction;
use tallyfern_channel::tx::{Farewell, host_cost, recoin, splice_cost};
use tallyfern_channel::{Basis, ChannelKeys, Draft, Stake};
use tallyfern_wire::chain::{self, OutputStatus, USUAL_FEE_RATE, is_commitment};
use tallyfern_wire::channel::{Coin, Open};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{ConnectionId, RelayId, Tag};

use super::line::Line;
use super::moves::Move;
use super::{Host, ME, Stage};
use crate::Env;

const COINS: usize = 40;

pub(super) struct Offered {
    draft: Draft,
    ticket: Ticket,
    index: u32,
    replaces: Option<Tag>,
}

impl Host {
    pub(super) fn get_coins(&self, env: &mut Env) {
        let grant = (self.seed.coin_key().public(), 2 * env.shape.phone_room);
        env.chain.ledger.faucet(&[grant; COINS]).expect("the faucet can afford a cheat");
    }

    pub(super) fn line(&mut self, tag: Tag) -> &mut Line {
        self.lines.get_mut(&tag).expect("it forgets no channel")
    }

    pub(super) fn on_request(
        &mut self,
        env: &mut Env,
        connection: ConnectionId,
        request: Open,
        (uploader, index): (DhPublic, u32),
    ) {
        let Open::Request { kind, guest, splice_fee, .. } = request else { return };
        let (key, room) = (self.seed.coin_key(), env.shape.phone_room);
        let replaces = self.session(connection).tag.filter(|_| splice_fee.is_some());
        let splice = replaces.map(|tag| &self.lines[&tag].channel).zip(splice_fee);
        let inputs = guest.coins.len() + 1;
        let cost = splice.map_or(host_cost(kind, room, inputs), |(old, fee)| {
            splice_cost(old.terms().kind, old.state().balances.host, fee, room, inputs)
        });
        let mut coins = env.chain.ledger.coins(&key.public()).into_iter();
        let coin = coins.find(|it| it.amount >= cost && !self.staked.contains(&it.outpoint));
        // A phone that gets no answer goes to another relay.
        let Some(coin) = coin.filter(|_| self.stage == Stage::Hosting) else { return };
        self.staked.insert(coin.outpoint);
        let coins = vec![(coin.outpoint, coin.amount, key.clone())];
        let stake = Stake::new(ChannelKeys::new(self.dice.secret()), room, coins, key.public());
        let basis = Basis { kind, penalty_window: env.shape.penalty_window, splice };
        let Ok((draft, answer)) = Draft::accept(basis, stake, guest) else { return };
        let ticket = Ticket::new(RelayId(0), &self.seed.identity_key(), draft.tag(), uploader);
        let session = self.session(connection);
        session.offered = Some(Offered { draft, ticket, index, replaces });
        session.tell(&ToPhone::Ticket(Box::new(ticket)));
        session.tell(&ToPhone::Open(Box::new(answer)));
    }

    pub(super) fn on_open(&mut self, env: &mut Env, connection: ConnectionId, message: Open) {
        if let Open::Signed(tx) = message {
            return self.on_funding(env, tx);
        }
        let is_broken_off = self.dice.one_in(3) && self.dice.plays(env, Move::BreakOpening);
        let session = self.session(connection);
        let Some(Offered { draft, ticket, index, replaces }) = session.offered.take() else {
            return;
        };
        let Ok((funded, answer)) = draft.fund(message) else { return };
        if is_broken_off {
            session.is_invited = false;
            return session.tell(&ToPhone::OpenRefused(String::new()));
        }
        session.tell(&ToPhone::Open(Box::new(answer)));
        session.tag = replaces.or(Some(ticket.tag));
        let mut line = Line::new(session.phone, index, ticket, funded.channel);
        if let Some(old) = replaces {
            line.receipts.clone_from(&self.line(old).receipts);
            self.line(old).splice = Some(ticket.tag);
        }
        self.lines.insert(ticket.tag, line);
    }

    /// It may beat the funding with another spend of its coin, or with the old channel's commitment.
    fn on_funding(&mut self, env: &mut Env, tx: Transaction) {
        let key = self.seed.coin_key();
        let is_in_it =
            |coin: &chain::Coin| tx.input.iter().any(|it| it.previous_output == coin.outpoint);
        let own = env.chain.ledger.coins(&key.public()).into_iter().find(is_in_it);
        let is_spliced = |line: &&Line| tx.input[0].previous_output == line.channel.terms().funding;
        let old = self.lines.values().find(is_spliced).map(|line| line.ticket.tag);
        if let Some(chain::Coin { outpoint, amount }) = own
            && self.dice.one_in(3)
            && self.dice.plays(env, Move::Respend)
        {
            let coin = Coin { outpoint, amount, key: key.public() };
            let rival = recoin(&coin, &key, &[], USUAL_FEE_RATE, 0);
            rival.into_iter().for_each(|rival| drop(env.chain.ledger.force(rival)));
            old.into_iter().for_each(|tag| self.line(tag).splice = None);
        }
        old.into_iter().for_each(|tag| self.close_if_odd(env, tag));
        env.broadcast(ME, vec![tx]).ok();
    }

    /// It signs for the phone's own key, and goes on as if it had not.
    pub(super) fn say_farewell(&mut self, connection: ConnectionId) -> Option<()> {
        let channel = &self.lines[&self.sessions[&connection].tag?].channel;
        let (terms, key) = (channel.terms(), channel.terms().keys.guest);
        let signature =
            channel.keys().signer().sign(Farewell::new(terms, channel.state(), &key)?.digest());
        self.session(connection).tell(&ToPhone::Farewell(key, signature));
        Some(())
    }

    /// Invites a phone that wants a splice, and revokes the old channel once that is final.
    pub(super) fn splice(&mut self, env: &Env, connection: ConnectionId) {
        let session = self.sessions.get_mut(&connection).expect("the caller has seen it");
        let Some(line) = session.tag.map(|tag| &self.lines[&tag]) else { return };
        match line.funding(&env.chain.ledger) {
            OutputStatus::Spent(spend) if is_commitment(&spend.tx) && session.hides_news => {}
            OutputStatus::Spent(spend) if is_commitment(&spend.tx) => {
                session.tell_once(&ToPhone::Closing);
            }
            OutputStatus::Spent(spend)
                if is_final(spend.height, env.height()) && !session.keeps_last_secret =>
            {
                session.tell_once(&ToPhone::LastSecret(line.channel.last_secret()));
            }
            OutputStatus::Unspent { .. }
                if line.channel.is_at_rest()
                    && session.wants_splice
                    && self.stage == Stage::Hosting =>
            {
                (session.wants_splice, session.is_invited) = (false, true);
                session.tell(&ToPhone::Invitation);
            }
            _ => {}
        }
    }

    pub(super) fn on_switch(&mut self, connection: ConnectionId, tag: Tag) {
        if self.lines.contains_key(&tag) {
            let session = self.session(connection);
            (session.tag, session.is_invited) = (Some(tag), false);
        }
    }
}
