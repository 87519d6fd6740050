//! What happens now and then in a channel's life, besides payments.

use tallyfern_wire::directory::RelayStatus;

use super::Run;
use crate::PhoneStore;

#[derive(Clone, Copy, Debug)]
pub(super) enum LifeEvent {
    Deposit,
    Withdraw,
    Leave,
    LosePhone,
    OldCopy,
    Twin,
    Handover,
    DrainRelay,
    AddRelay,
}

impl LifeEvent {
    pub const ALL: [Self; 9] = [
        Self::Deposit,
        Self::Withdraw,
        Self::Leave,
        Self::LosePhone,
        Self::OldCopy,
        Self::Twin,
        Self::Handover,
        Self::DrainRelay,
        Self::AddRelay,
    ];
}

const GAP_MS: u64 = 15_000;

impl Run {
    pub(super) fn plan_life_event(&mut self) {
        if self.mix.life_events.is_empty() {
            return;
        }
        let gap_ms = self.below(GAP_MS);
        self.after(gap_ms, |run| {
            let event = run.pick(&run.mix.life_events.clone());
            run.live(event).into_iter().for_each(|what| run.count(what));
            run.plan_life_event();
        });
    }

    /// Names what happened, if anything could.
    fn live(&mut self, event: LifeEvent) -> Option<&'static str> {
        let (phone, amount) = (self.any_phone(), self.scale(2000, 500_000));
        // A phone that is lost before it has a channel has nothing to get back.
        self.world.channels_of(phone).next()?;
        match event {
            LifeEvent::Deposit => self.world.deposit(phone, amount).ok().and(Some("deposits")),
            LifeEvent::Withdraw => self.world.withdraw(phone, amount).ok().and(Some("withdrawals")),
            LifeEvent::Leave => self.world.leave(phone).ok().and(Some("leavings")),
            LifeEvent::LosePhone => {
                self.world.restore_from_seed(phone);
                Some("restores from a seed")
            }
            LifeEvent::OldCopy => self.use_old_copy(phone),
            LifeEvent::Twin => self.use_twin(phone),
            LifeEvent::Handover => self.hand_over(phone),
            LifeEvent::DrainRelay => self.drain_relay(),
            LifeEvent::AddRelay => self.add_relay(),
        }
    }

    /// The copy runs for a while, and may be told to close. Then the user restores.
    fn use_old_copy(&mut self, phone: usize) -> Option<&'static str> {
        let (copy, age_ms) = (self.world.env.phone_stores[phone].clone(), self.scale(200, 20_000));
        self.after(age_ms, move |run| {
            run.world.run_copy(phone, copy);
            if run.chance(0.5) {
                run.world.close(phone).ok();
            }
            let use_ms = run.scale(1000, 20_000);
            run.after(use_ms, move |run| run.restore(phone));
        });
        Some("old copies")
    }

    /// From the words, or in the file that is there.
    fn restore(&mut self, phone: usize) {
        match self.chance(0.5) {
            true => self.world.take_over(phone),
            false => self.world.restore_from_seed(phone),
        }
    }

    fn has_second_handset(&self, phone: usize) -> bool {
        let history = &self.world.env.history;
        history.twins.contains(&phone) || history.handovers.contains(&phone)
    }

    /// The user comes back now and then to see whether the old phone is done.
    fn hand_over(&mut self, phone: usize) -> Option<&'static str> {
        (!self.has_second_handset(phone)).then(|| self.world.begin_handover(phone).ok())??;
        for _ in 0..8 {
            let at_ms = self.scale(500, 60_000);
            self.after(at_ms, move |run| {
                run.world.finish_handover(phone).then(|| run.count("handovers finished"));
            });
        }
        Some("handovers")
    }

    /// A second handset, from the file or from the words, is used for a while beside the first.
    fn use_twin(&mut self, phone: usize) -> Option<&'static str> {
        (!self.has_second_handset(phone)).then_some(())?;
        let store = match self.chance(0.6) {
            true => self.world.env.phone_stores[phone].clone(),
            false => PhoneStore::new(self.world.env.directory.clone()),
        };
        let (twin, use_ms) = (self.world.start_twin(phone, store), self.scale(1000, 40_000));
        self.world.wake(twin);
        if self.chance(0.5) {
            let at_ms = self.below(use_ms / 4);
            self.after(at_ms, move |run| run.world.take_over(twin));
        }
        for _ in 0..self.below(8) {
            let at_ms = self.below(use_ms);
            self.after(at_ms, move |run| run.handle_twin(twin));
        }
        self.after(use_ms, move |run| {
            run.world.end_twin(phone);
            run.restore(phone);
        });
        Some("twins")
    }

    fn handle_twin(&mut self, twin: usize) {
        let (amount, frames) = (self.scale(2000, 200_000), 1 + self.below(18) as u32);
        match self.below(13) {
            0 => drop(self.world.close(twin)),
            1 => drop(self.world.withdraw(twin, amount)),
            2 => drop(self.world.leave(twin)),
            3 | 4 => self.world.cut_after(twin, frames),
            12 => self.world.take_over(twin % self.mix.shape.phones),
            5..=7 => self.world.wake(twin),
            _ => self.pay_from(twin),
        }
    }

    /// Half of them are retired later, whatever they still have.
    fn drain_relay(&mut self) -> Option<&'static str> {
        let serving = self.world.env.directory.relays.iter();
        let serving: Vec<_> =
            serving.filter(|it| it.status == RelayStatus::Serving).map(|it| it.id.0).collect();
        let relay = (serving.len() > 1).then(|| self.pick(&serving))?;
        self.world.set_status(relay, RelayStatus::Draining);
        if self.chance(0.5) {
            let delay_ms = self.scale(1000, 60_000);
            self.after(delay_ms, move |run| {
                run.world.set_status(relay, RelayStatus::Retired);
                run.count("relays retired");
            });
        }
        Some("relays drained")
    }

    fn add_relay(&mut self) -> Option<&'static str> {
        (self.mix.shape.added_relays == 0).then(|| self.world.add_relay())?;
        self.mix.shape = self.world.env.shape.clone();
        Some("relays added")
    }
}
