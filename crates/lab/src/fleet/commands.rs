//! What a shard does for each command.

use std::sync::Arc;

use tallyfern_net::{Dial, Limits};
use tallyfern_wallet::{Expiry, Input, Opening, Order};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::phone::Hello;
use tallyfern_wire::{RelayId, codec};

use super::handset::Undecided;
use super::replays::Replays;
use super::shard::{Common, Shard};
use super::{Command, Coverage, Deadline, Needs, Prey, Publication, Survey};
use crate::history::{self, Channel};
use crate::script::{Disk, Event, Pay, Phone};
use crate::thief::Theft;

impl Shard {
    pub fn obey(&mut self, command: Command) {
        match command {
            Command::Script(event) => self.play(&event),
            Command::Hold(pay) => {
                let handset = self.handset(pay.from);
                handset.named = true;
                handset.held.push(pay);
            }
            Command::Name(phone) => self.handset(phone).named = true,
            Command::Tender(sale, reply) => drop(reply.send(self.tender(sale))),
            Command::Scan(sale, code) => self.scan(sale, &code),
            Command::Open(phone, coin) => self.open(phone, coin),
            Command::UseDirectory(directory) => self.common.directory = directory,
            Command::Prepare(needs, reply) => {
                self.phones().for_each(|phone| self.prepare(phone, &needs));
                reply.send(std::mem::take(&mut self.reopened)).ok();
            }
            Command::Reopened(reply) => drop(reply.send(std::mem::take(&mut self.reopened))),
            Command::Published(publication) => self.note_published(&publication),
            Command::Rob(relay, reply) => drop(reply.send(self.prey(relay))),
            Command::Cheat(phone, reply) => {
                let handset = self.handset(phone);
                handset.named = true;
                reply.send(handset.spy.as_ref().and_then(|spy| spy.own_loot.clone())).ok();
            }
            Command::Round(guests, done) => self.start_round(&guests, done),
            Command::Survey(reply) => drop(reply.send(self.survey())),
            Command::Tally(reply) => {
                self.air.count(&mut self.tally);
                reply.send(std::mem::take(&mut self.tally)).ok();
            }
            Command::RecordBalances(done) => {
                self.phones().for_each(|phone| self.record_balance(phone));
                done.send(()).ok();
            }
        }
    }

    fn play(&mut self, event: &Event) {
        let Some(phone) = event.phone() else { return };
        self.handset(phone).named = true;
        match *event {
            Event::Wake { cut_after, .. } => {
                let link = event.link(&self.common.world).expect("it is a wake");
                self.wake(phone, Coverage { link, made_of: self.common.links, cut_after });
            }
            Event::Sleep { silent, .. } => self.sleep(phone, silent),
            Event::Restart { disk, .. } => self.restart(phone, disk),
            Event::Pay(pay) => {
                self.tap(pay);
                self.turn(phone, false);
            }
            Event::Purse(purse) => self.keep_purse(purse),
            Event::Replay { .. } => drop(self.replay(phone)),
            Event::Close { .. } => self.close(phone),
            _ => {}
        }
    }

    fn open(&mut self, phone: Phone, coin: Coin) {
        if self.handset(phone).opened {
            return;
        }
        let world = &self.common.world;
        let (balance, room) = (world.phone_balance, world.phone_inbound);
        // It fails only for a phone that is asked again, and is opening already.
        self.wallet(phone).open(Opening { coins: vec![coin], balance, room }).ok();
        self.turn(phone, false);
    }

    pub fn restart(&mut self, phone: Phone, disk: Disk) {
        let coverage = self.air.uncover(phone, false);
        self.handset(phone).wallet = None;
        if disk == Disk::Empty {
            // Its relay is going to close that too, and no wallet will ever report it as opened.
            let funding = self.wallet(phone).next_channel().map(|next| next.terms().funding);
            self.reopened.extend(funding.map(|funding| (funding, phone)));
            let setup = self.common.setup(phone);
            self.handset(phone).lose(setup);
        }
        if let Some(coverage) = coverage {
            self.air.cover(phone, coverage);
            self.handle(phone, Input::Online);
        }
        self.turn(phone, false);
    }

    /// Follow it with a turn.
    pub fn tap(&mut self, Pay { id, from, to, amount, expiry, expires_at }: Pay) {
        let Common { recorder, .. } = &self.common;
        let order = Order {
            id: id.cast_unsigned(),
            invoice: self.common.invoice(to),
            amount,
            memo: id.to_string(),
            expiry: match expires_at {
                Some(height) => Expiry::At(recorder.chain_height(height)),
                None => Expiry::After(expiry.unwrap_or(DEFAULT_EXPIRY_BLOCKS)),
            },
        };
        match self.wallet(from).pay(order) {
            Ok(()) => {
                let payment =
                    Undecided { to, amount, fee: 0, expiry: None, saved: false, is_lost: false };
                self.handset(from).undecided.insert(id, payment);
            }
            Err(error) => {
                let reason = error.to_string();
                self.common.recorder.record(history::Event::Rejected { id, reason });
            }
        }
    }

    fn replay(&mut self, phone: Phone) -> Option<()> {
        let mut frames = self.handset(phone).replays()?.frames()?;
        if let Some(link) = self.relay_link(phone) {
            frames.take().for_each(|bytes| self.air.send(phone, link, bytes));
            return Some(());
        }
        let (relay, attempt) = (self.wallet(phone).relay(), self.wallet(phone).next_attempt());
        let Common { shape, directory, .. } = &self.common;
        let (relay, switchboard) = (directory.relay(relay)?, &self.air.switchboard);
        let hello = Hello { attempt, ..Hello::default() };
        let connection = switchboard.dial(Dial {
            addresses: relay.addresses.clone(),
            own_key: Arc::new(shape.phone_seed(phone).link_key()),
            peer_key: relay.link_key,
            hello: codec::encode(&hello),
            limits: Limits::phones(),
        });
        frames.take().for_each(|bytes| switchboard.send(connection, bytes));
        switchboard.close(connection);
        Some(())
    }

    /// The wallet would publish only with coverage, and the script's `close` needs none.
    fn close(&mut self, phone: Phone) {
        let wallet = self.wallet(phone);
        let resolved = wallet.close_unchecked().is_ok();
        let commitment = wallet.channel().filter(|_| resolved).map(|channel| {
            let (key, live) = (channel.keys().signer().clone(), channel.publishable().clone());
            Theft::new(channel.terms().clone(), Side::Guest, key, live).commitment()
        });
        self.turn(phone, false);
        commitment.into_iter().for_each(|tx| self.air.publish(tx));
    }

    fn prepare(&mut self, phone: Phone, needs: &Needs) {
        let relay = self.common.world.relay_of(phone);
        if needs.breached.contains(&relay) || needs.cheaters.contains(&phone) {
            self.wallet(phone);
        }
        if needs.traders.contains(&phone) {
            self.open_till(phone);
            self.turn(phone, false);
        }
        let payment_key = || self.common.shape.phone_seed(phone).payment_key();
        let replays = needs.replayers.contains(&phone).then(|| Replays::new(payment_key()));
        let handset = self.handset(phone);
        if needs.breached.contains(&relay) {
            handset.keep_loot(Side::Host);
        }
        if needs.cheaters.contains(&phone) {
            handset.keep_loot(Side::Guest);
        }
        if replays.is_some() {
            handset.spy.get_or_insert_default().replays = replays;
        }
        if needs.lost.contains(&phone) {
            handset.spy.get_or_insert_default().shown = Some(Default::default());
        }
        handset.rest();
    }

    fn note_published(&mut self, publication: &Publication) {
        let Publication { phone, funding, by, state, txid, height, penalized } = *publication;
        let wallet = self.wallet(phone);
        let is_it = |channel: &&tallyfern_channel::Channel| channel.terms().funding == funding;
        let closed = wallet.closes().map(|(channel, _)| channel).find(is_it);
        let oldest_live = closed.or(wallet.channel().filter(is_it)).map_or(0, |channel| match by {
            history::Publisher::Relay => channel.state().number,
            history::Publisher::Phone => channel.publishable().state.number,
        });
        let (revoked, closed) =
            (penalized || state < oldest_live, closed.is_some() && wallet.is_closed());
        let (channel, txid) = (Channel::Phone(phone), Some(txid));
        let line = history::Event::Published { channel, by, state, revoked, txid };
        let said_so = std::mem::replace(&mut self.handset(phone).published_as_revoked, revoked);
        if !(penalized && said_so) {
            self.common.recorder.record_at(height, line);
        }
        let handset = self.handset(phone);
        (handset.published, handset.named) = (!closed, true);
        self.turn(phone, false);
    }

    fn prey(&mut self, relay: RelayId) -> Vec<Prey> {
        let prey = self.phones().zip(&self.handsets).filter_map(|(phone, handset)| {
            let spy = handset.spy.as_ref().filter(|spy| spy.relay == Some(relay))?;
            let loot = spy.relays_loot.as_ref().filter(|loot| loot.best().is_some())?;
            Some(Prey { phone, loot: loot.clone(), acks: spy.acks.clone() })
        });
        prey.collect()
    }

    fn survey(&mut self) -> Survey {
        let mut survey =
            Survey { progress: self.progress, trouble: self.trouble.clone(), ..Survey::default() };
        let tip = self.common.recorder.tip();
        for (phone, handset) in self.phones().zip(&self.handsets) {
            if survey.example.is_none() && handset.is_unfinished() {
                survey.example = Some(format!("phone {phone}: {}", handset.describe()));
            }
            survey.opened += u32::from(handset.opened);
            survey.unfinished += u32::from(handset.is_unfinished());
            let payer_closed = handset
                .wallet
                .as_ref()
                .is_some_and(|it| it.close_report().is_some() && !it.is_closed());
            survey.payments += (handset.undecided.len() + handset.held.len()) as u64;
            survey.unsaved += handset.unsaved() as u64;
            survey
                .deadlines
                .extend(handset.notes_expiries().map(|expiry| Deadline { expiry, payer_closed }));
            for Undecided { to, expiry, .. } in handset.undecided.values() {
                survey.deadlines.extend(expiry.map(|expiry| Deadline { expiry, payer_closed }));
                survey.payees.extend(
                    expiry
                        .is_none_or(|it| tip <= self.common.world.margins().cutoff(it))
                        .then_some(to),
                );
            }
        }
        survey
    }

    fn record_balance(&mut self, phone: Phone) {
        if !self.handset(phone).named {
            return;
        }
        self.wallet(phone);
        let start = self.common.world.phone_balance;
        if let Some(balance) = self.handset(phone).balance(phone, start) {
            self.common.recorder.record(history::Event::Balance(balance));
        }
        self.handset(phone).rest();
    }
}
