//! Publishing any state, and taking every output that it can, with a miner's help.

use bitcoin::TxIn;
use tallyfern_channel::Channel;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Height, PhoneId, Tag};

use super::line::Line;
use super::moves::Move;
use super::sessions::Session;
use super::updates::Withheld;
use super::{Host, ME, Stage};
use crate::Env;
use crate::cheats::{Job, Miner};
use crate::rogue::life;

impl Host {
    /// At once, or within a few blocks of a deadline of the channel's last state.
    pub(super) fn moment(&mut self, env: &Env, tag: Tag) -> Height {
        let state = &self.lines[&tag].channel.publishable().state;
        let claims =
            state.claims.iter().flat_map(|it| [env.shape.margins.payee_deadline(it), it.timeout]);
        let deadlines = claims.chain(state.locks.iter().map(|hold| hold.expiry));
        let deadline = self.dice.any(deadlines.filter(|&it| it < env.height() + life(70)));
        let base = deadline.filter(|_| self.dice.one_in(3)).unwrap_or(env.height());
        (base + self.dice.between(0..=6)).saturating_sub(3)
    }

    fn plan_close(&mut self, env: &Env, tag: Tag) {
        let height = self.moment(env, tag);
        self.line(tag).close_by(height);
    }

    /// The phone has just signed or revealed something that may be worth a close.
    pub(super) fn close_if_odd(&mut self, env: &Env, tag: Tag) {
        if !self.lines[&tag].is_frozen && self.dice.plays(env, Move::PublishOdd) {
            self.line(tag).is_frozen = !self.dice.one_in(4);
            let is_ahead = |it: &Session| it.tag == Some(tag) && it.withheld == Withheld::Signature;
            if self.sessions.values().any(is_ahead) == self.dice.one_in(3) {
                return self.plan_close(env, tag);
            }
            // A phone publishes if its relay calls a channel open that it had called closing.
            let session = self.sessions.values_mut().find(|it| it.tag == Some(tag));
            session.into_iter().for_each(|session| session.tell(&ToPhone::Closing));
        }
    }

    pub(super) fn close_for_restore(&mut self, env: &Env, phone: PhoneId) {
        let own = self.lines.iter().filter(|(_, line)| line.phone == phone);
        Vec::from_iter(own.map(|it| *it.0)).into_iter().for_each(|tag| self.plan_close(env, tag));
    }

    /// A channel whose close or splice has been undone may end in another way.
    pub(super) fn close_for_reorg(&mut self, env: &Env) {
        let ledger = &env.chain.ledger;
        let undone =
            self.lines.values_mut().filter(|line| line.was_spent && line.is_unspent(ledger));
        undone.for_each(|line| line.close_by(0));
    }

    pub(super) fn plan_last_closes(&mut self, env: &Env) {
        for tag in Vec::from_iter(self.lines.keys().copied()) {
            if !self.dice.one_in(4) {
                self.plan_close(env, tag);
            }
        }
    }

    pub(super) fn watch_chain(&mut self, env: &mut Env) {
        let known = self.post.preimages.len();
        self.post.read_broadcasts(env);
        self.mine_any_offer(env);
        let has_learnt = self.post.preimages.len() > known;
        for tag in Vec::from_iter(self.lines.keys().copied()) {
            if self.lines[&tag].is_swept {
                continue;
            }
            let is_new_tip =
                std::mem::replace(&mut self.line(tag).swept_at, env.height()) < env.height();
            if self.lines[&tag].is_unspent(&env.chain.ledger) {
                self.publish(env, tag, is_new_tip);
                continue;
            }
            let line = self.line(tag);
            line.was_spent = matches!(line.funding(&env.chain.ledger), OutputStatus::Spent(_));
            if (is_new_tip || has_learnt) && !self.dice.plays(env, Move::LateSweep) {
                self.sweep(env, tag);
            }
        }
    }

    /// Whether either side has published claim locks that are still to be taken.
    pub(super) fn has_published_claims(&self, env: &Env) -> bool {
        let ledger = &env.chain.ledger;
        let spends_funding = |line: &Line| {
            let funding = line.channel.terms().funding;
            let mut inputs = env.history.commitments.iter().flat_map(|it| &it.what.input);
            !line.is_unspent(ledger) || inputs.any(|it| it.previous_output == funding)
        };
        let is_racing = |lock: &ClaimLock| env.height() <= lock.timeout + Height::from(lock.window);
        let unswept = self.lines.values().filter(|line| !line.is_swept);
        let mut racing =
            unswept.filter(|it| it.channel.newest_state().claims.iter().any(is_racing));
        racing.any(spends_funding)
    }

    /// Such as the success or the second stage that a phone or a tower has since replaced.
    fn mine_any_offer(&mut self, env: &mut Env) {
        if self.dice.one_in(4) && self.dice.plays(env, Move::MineAnyOffer) {
            let is_unspent = |input: &TxIn| {
                let status = env.chain.ledger.output(input.previous_output);
                matches!(status, OutputStatus::Unspent { .. })
            };
            let offers =
                env.history.broadcasts.values().filter(|tx| tx.input.iter().all(is_unspent));
            if let Some(tx) = self.dice.any(offers).cloned() {
                let (txid, result) = (tx.compute_txid(), env.chain.ledger.force(tx));
                env.trace(ME, format_args!("has {txid} mined: {result:?}"));
            }
        }
    }

    fn publish(&mut self, env: &mut Env, tag: Tag, is_new_tip: bool) {
        if is_new_tip && self.dice.one_in(10) && self.dice.plays(env, Move::Publish) {
            self.plan_close(env, tag);
        }
        let is_due = self.stage == Stage::Relenting && is_new_tip;
        if self.line(tag).publish_at.take_if(|at| *at <= env.height()).is_none() && !is_due {
            return;
        }
        let line = &self.lines[&tag];
        let mut stage = &line.channel;
        if self.dice.plays(env, Move::PublishOld) {
            let newest = stage.publishable().state.number;
            let older = line.kept.iter().filter(|it| it.publishable().state.number < newest);
            stage = self.dice.recent(older).unwrap_or(stage);
        }
        let result = env.chain.ledger.force(Job::new(stage).commitment(&env.chain.ledger));
        let number = stage.publishable().state.number;
        env.trace(ME, format_args!("publishes state {number} of {tag:?}: {result:?}"));
    }

    fn sweep(&mut self, env: &mut Env, tag: Tag) {
        let line = &self.lines[&tag];
        let Some(stage) = line.published(&env.chain.ledger) else { return };
        let live = Channel::live_states(stage).cloned().collect();
        let preimages = Vec::from_iter(self.post.preimages.values().copied());
        let mut job = Job::following(&line.channel, live).knowing(&preimages);
        self.line(tag).is_swept = job.take(&mut env.chain.ledger, Miner::Bribed);
    }
}
