//! What happens now and then in a channel's life, besides payments.

use tallyfern_wire::directory::RelayStatus;

use super::Run;

#[derive(Clone, Copy, Debug)]
pub(super) enum LifeEvent {
    Deposit,
    Withdraw,
    Leave,
    LosePhone,
    OldCopy,
    DrainRelay,
}

impl LifeEvent {
    pub const ALL: [Self; 6] = [
        Self::Deposit,
        Self::Withdraw,
        Self::Leave,
        Self::LosePhone,
        Self::OldCopy,
        Self::DrainRelay,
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
            LifeEvent::DrainRelay => self.drain_relay(),
        }
    }

    /// The copy runs for a while, and may be told to close. Then the user restores from the seed.
    fn use_old_copy(&mut self, phone: usize) -> Option<&'static str> {
        let (copy, age_ms) = (self.world.env.phone_stores[phone].clone(), self.scale(200, 20_000));
        self.after(age_ms, move |run| {
            run.world.run_copy(phone, copy);
            if run.chance(0.5) {
                run.world.close(phone).ok();
            }
            let use_ms = run.scale(1000, 20_000);
            run.after(use_ms, move |run| run.world.restore_from_seed(phone));
        });
        Some("old copies")
    }

    fn drain_relay(&mut self) -> Option<&'static str> {
        let relay = self.mix.shape.relays.checked_sub(1).filter(|&last| last > 0)?;
        let status = self.world.env.directory.relays[usize::from(relay)].status;
        (status == RelayStatus::Serving)
            .then(|| self.world.set_status(relay, RelayStatus::Draining))?;
        Some("relays drained")
    }
}
