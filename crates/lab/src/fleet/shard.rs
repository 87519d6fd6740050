//! One thread's phones, and the loop that runs them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bitcoin::OutPoint;
use tallyfern_net::datagram::{CleanRun, Experience, Outlook};
use tallyfern_wallet::{Event, Input, LinkId, Output, Setup, Wallet};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::frame::{self, Frames};
use tallyfern_wire::phone::ToPhone;
use tokio::sync::{mpsc, watch};
use tokio::task::yield_now;

use super::air::{Air, Arrival};
use super::alarm::Alarm;
use super::handset::Handset;
use super::link::Share;
use super::packets::Device;
use super::replays::Replays;
use super::rounds::Round;
use super::{Command, Coverage, Order, Pulse, Recorder, Tally};
use crate::cluster::Shape;
use crate::history;
use crate::script::{Links, Phone, World};

const MAX_WAITING_ORDERS: usize = 16 * 1024;
/// Sockets are served this often, so that a busy thread still notes arrivals on time.
const SLICE: Duration = Duration::from_micros(500);
/// While frames are later than this, the script waits.
const MAX_LINK_LAG: Duration = Duration::from_millis(20);
/// One in this many steps has its lateness measured.
const LAG_SAMPLING: u64 = 16;

/// What every shard knows.
#[derive(Clone)]
pub(super) struct Common {
    pub world: World,
    pub shape: Shape,
    pub directory: Arc<Directory>,
    pub recorder: Recorder,
    pub share: Share,
    /// In scripted time. The set-up and the drain have perfect ones.
    pub links: Links,
}

impl Common {
    pub fn setup(&self, phone: Phone) -> Setup {
        let (directory, seed) = (self.directory.clone(), self.shape.phone_seed(phone));
        Setup { directory, seed, entropy: Secret::random() }
    }
}

pub(super) struct Shard {
    pub common: Common,
    pub index: u32,
    pub handsets: Vec<Handset>,
    pub air: Air,
    pub round: Option<Round>,
    pub tally: Tally,
    pulse: Pulse,
    /// Of the wallets' events that move a payment or a channel on.
    pub progress: u64,
    pub trouble: Option<String>,
    /// New fundings, until the run asks for them.
    pub reopened: Vec<(OutPoint, Phone)>,
    orders: VecDeque<Order>,
    steps: u64,
    /// One moment on both clocks, so that a change of the system's time moves no timer.
    epoch: (Instant, u64),
}

impl Shard {
    pub fn new(common: Common, index: u32, device: Option<Device>) -> Self {
        let phones = common.share.phones_of(index, common.world.phones);
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            handsets: phones.map(|_| Handset::default()).collect(),
            air: Air::new(&common.directory.chain, device),
            common,
            index,
            round: None,
            tally: Tally::default(),
            pulse: Pulse::default(),
            progress: 0,
            trouble: None,
            reopened: Vec::new(),
            orders: VecDeque::new(),
            steps: 0,
            epoch: (Instant::now(), unix.as_millis() as u64),
        }
    }

    /// Until `orders` closes.
    pub async fn run(
        mut self,
        mut orders: mpsc::Receiver<Order>,
        shown: watch::Sender<Pulse>,
    ) -> io::Result<()> {
        let (mut alarm, mut arrived) = (Alarm::new(self.common.world.rtt_ms)?, Vec::new());
        while !orders.is_closed() {
            let slice_end = Instant::now() + SLICE;
            while Instant::now() < slice_end && self.do_next() {}
            shown.send_modify(|shown| {
                let lag_ms = shown.lag_ms.max(std::mem::take(&mut self.pulse.lag_ms));
                *shown = Pulse { awake: self.air.covered().len() as u64, lag_ms, ..self.pulse };
            });
            let due = self.next_due();
            if due.is_some_and(|due| due <= Instant::now()) {
                yield_now().await;
            }
            let room = MAX_WAITING_ORDERS - self.orders.len();
            tokio::select! {
                biased;
                _ = orders.recv_many(&mut arrived, room), if room > 0 => {
                    self.orders.extend(arrived.drain(..));
                }
                () = self.air.receive() => {}
                () = alarm.until(due) => {}
            }
        }
        Ok(())
    }

    fn next_due(&self) -> Option<Instant> {
        let (order, round) = (self.orders.front(), self.round.as_ref());
        let due = [order.map(|it| it.due), self.air.next_due(), round.map(|it| it.check_at)];
        due.into_iter().flatten().min()
    }

    /// False if nothing is due. A thread that is short of CPU serves the phones that are awake
    /// before it takes on more, or they would blame their relays for its delay and dial again.
    fn do_next(&mut self) -> bool {
        let now = Instant::now();
        let lag_ms = |due: Instant| (now - due).as_secs_f32() * 1000.0;
        let step_due = self.air.next_due().filter(|&due| due <= now);
        let links_lag = step_due.is_some_and(|due| due + MAX_LINK_LAG < now);
        let is_next = |order: &mut Order| !links_lag && order.due <= step_due.unwrap_or(now);
        if let Some(Order { due, command }) = self.orders.pop_front_if(is_next) {
            if matches!(command, Command::Script(_)) {
                self.tally.script_lags_ms.push(lag_ms(due));
                self.pulse.lag_ms = self.pulse.lag_ms.max(lag_ms(due));
            }
            self.obey(command);
        } else if let Some(due) = step_due {
            self.steps += 1;
            self.pulse.lag_ms = self.pulse.lag_ms.max(lag_ms(due));
            let is_link = self.round.is_none() && self.common.links != Links::Packets;
            if is_link && self.steps.is_multiple_of(LAG_SAMPLING) {
                self.tally.link_lags_ms.push(lag_ms(due));
            }
            self.air.step().into_iter().for_each(|arrival| self.deliver(arrival));
        } else if self.round.as_ref().is_some_and(|round| round.check_at <= now) {
            self.check_round();
        } else {
            return false;
        }
        true
    }

    pub fn phones(&self) -> impl Iterator<Item = Phone> + use<> {
        self.common.share.phones_of(self.index, self.common.world.phones)
    }

    pub fn handset(&mut self, phone: Phone) -> &mut Handset {
        &mut self.handsets[self.common.share.row_of(phone) as usize]
    }

    /// Follow any use with [`Self::turn`], which stores what has changed.
    pub fn wallet(&mut self, phone: Phone) -> &mut Wallet {
        let Common { world, share, .. } = &self.common;
        let handset = &mut self.handsets[share.row_of(phone) as usize];
        handset.wallet(world.relay_of(phone), || self.common.setup(phone))
    }

    pub fn now_ms(&self) -> u64 {
        self.epoch.1 + self.epoch.0.elapsed().as_millis() as u64
    }

    pub fn handle(&mut self, phone: Phone, input: Input) {
        let now_ms = self.now_ms();
        self.wallet(phone).handle(now_ms, input);
    }

    pub fn wake(&mut self, phone: Phone, coverage: Coverage) {
        if !self.air.covers(phone) {
            self.record_coverage(history::Event::Online { phone });
            self.handle(phone, Input::Online);
        }
        self.air.cover(phone, coverage);
        self.turn(phone, coverage.cut_after == Some(0));
    }

    pub fn sleep(&mut self, phone: Phone, silent: bool) {
        if self.air.uncover(phone, silent).is_some() {
            self.fall_asleep(phone);
        }
    }

    fn fall_asleep(&mut self, phone: Phone) {
        self.record_coverage(history::Event::Offline { phone });
        self.handle(phone, Input::Offline);
        self.turn(phone, false);
    }

    /// The set-up's coverage is no part of the run.
    fn record_coverage(&self, event: history::Event) {
        if self.common.recorder.has_started() {
            self.common.recorder.record(event);
        }
    }

    fn deliver(&mut self, Arrival { phone, mut input, is_last }: Arrival) {
        if let Some(Input::Frame { link, bytes }) = &mut input
            && !self.common.recorder.has_started()
            && self.relay_link(phone) == Some(*link)
        {
            hide_letters(bytes);
        }
        if let Some(Input::Frame { link, bytes }) = &input
            && let Some(replays) = self.replays_on(phone, *link)
        {
            replays.on_heard(bytes);
        }
        if let Some(Input::Frame { link, .. }) = input
            && let Some(seen) = self.air.experience(phone, link)
        {
            self.note_experience(phone, link, seen);
        }
        if let Some(input) = input {
            self.handle(phone, input);
            // A phone's own driver also takes in all that waits, and then has one turn.
            let now = Instant::now();
            if self.air.has_more_for(phone, now) {
                return self.air.poll_at(phone, now);
            }
        }
        self.turn(phone, is_last);
    }

    /// A wallet remembers that datagrams passed when it opened its channel. The set-up's perfect links
    /// say nothing of the script's loss or rate.
    fn note_experience(&mut self, phone: Phone, link: LinkId, mut seen: Experience) {
        if self.common.recorder.has_started() {
            self.handset(phone).knows_scripts_link = true;
        } else if seen.clean_run.has_begun() {
            seen = Experience { clean_run: CleanRun::BEGUN, kbit_s: 0 };
        }
        self.wallet(phone).note_experience(link, seen);
    }

    /// A phone whose first wake has no UDP counts as one that has never had any.
    fn outlook(&mut self, phone: Phone) -> Outlook {
        let mut outlook = self.wallet(phone).outlook();
        if !self.handset(phone).knows_scripts_link && self.air.blocks_udp(phone) {
            outlook.trusts_datagrams = false;
        }
        outlook
    }

    pub fn relay_link(&self, phone: Phone) -> Option<LinkId> {
        let wallet = self.handsets[self.common.share.row_of(phone) as usize].wallet.as_ref()?;
        let relay = self.common.directory.relay(wallet.relay())?;
        self.air.link_to(phone, &relay.link_key)
    }

    /// Polls the wallet, stores, and only then acts. With `cut`, coverage ends before it can send.
    pub fn turn(&mut self, phone: Phone, cut: bool) {
        let now_ms = self.now_ms();
        self.wallet(phone);
        let row = self.common.share.row_of(phone) as usize;
        let turn = self.handsets[row].turn(now_ms, phone, &self.common.recorder);
        turn.events.into_iter().for_each(|event| self.note(phone, event));
        self.handsets[row].reject_lost_outbox(&self.common.recorder);
        if !self.air.covers(phone) {
            return self.handset(phone).rest();
        }
        if cut {
            return self.sleep(phone, false);
        }
        let hints = (self.outlook(phone), self.wallet(phone).haste());
        for output in turn.outputs {
            if let Output::Send { link, bytes } = &output
                && let Some(replays) = self.replays_on(phone, *link)
            {
                replays.on_said(bytes);
            }
            if !self.air.transmit(phone, output, hints) {
                return self.fall_asleep(phone);
            }
        }
        if let Some(at_ms) = turn.wake_at_ms {
            let after = Duration::from_millis(at_ms.max(now_ms + 1) - self.epoch.1);
            self.air.poll_at(phone, self.epoch.0 + after);
        }
        self.end_visit_if_synced(phone);
    }

    fn note(&mut self, phone: Phone, event: Event) {
        let handset = &mut self.handsets[self.common.share.row_of(phone) as usize];
        handset.record(phone, &event, &self.common.recorder);
        match event {
            Event::Opened => self.pulse.opened += 1,
            Event::Pending { hash, .. } => {
                handset.replays().into_iter().for_each(|it| it.on_called_for(&hash));
            }
            Event::Saved { .. } => self.pulse.saved += 1,
            Event::Received { .. } => self.pulse.received += 1,
            Event::Delivered { .. } | Event::Refunded { .. } | Event::Rejected { .. } => {
                self.pulse.decided += 1;
            }
            _ => {}
        }
        match event {
            Event::Trouble(cause) | Event::OpenRefused(cause) | Event::Delayed(cause) => {
                self.tally.troubles += 1;
                self.trouble = Some(format!("phone {phone}: {cause}"));
            }
            // Updates that get nowhere can bring these for ever.
            Event::TowerAck { .. } => {}
            event => {
                handset.published &= event != Event::Closed;
                if event == Event::Opened {
                    let channel = handset.wallet.as_ref().and_then(|wallet| wallet.channel());
                    self.reopened.extend(channel.map(|channel| (channel.terms().funding, phone)));
                }
                self.progress += 1;
                self.prolong_visit(phone);
            }
        }
    }

    /// For a phone that the script has replay, if `link` is the one to its relay.
    fn replays_on(&mut self, phone: Phone, link: LinkId) -> Option<&mut Replays> {
        self.handset(phone).replays()?;
        self.relay_link(phone).filter(|&it| it == link)?;
        self.handset(phone).replays()
    }
}

/// A phone that wakes during set-up to pay must not collect what is to be held for it at the start.
fn hide_letters(bytes: &mut Vec<u8>) {
    let Ok(messages) = frame::messages::<ToPhone>(bytes) else { return };
    let mut rest = Frames::default();
    messages.iter().filter(|it| !matches!(it, ToPhone::Letter(_))).for_each(|it| rest.push(it));
    *bytes = rest.take().flatten().collect();
}
