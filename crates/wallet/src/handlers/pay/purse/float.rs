//! Having the relay set coins aside for the open notes that the till may accept with no coverage.

use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Amount, Height};

use crate::borrows::PurseHandler;
use crate::parts::purse::float_ask::{FloatAsk, FloatNeed};
use crate::parts::purse::till::Float;

impl PurseHandler<'_> {
    pub fn ask_for_float(&mut self) {
        if let Some(need) = self.notes().float_to_ask_for() {
            let sent_ms = self.context.now_ms();
            self.till.lower_float_to(need.wanted() - need.awaited);
            self.link.talk().say_wrapped(&ToRelay::AskFloat(need.wanted()));
            self.link.talk().float = FloatAsk::Unanswered { cap: need.cap, sent_ms };
        }
    }

    /// A sale that is not yet claimed may be yet to take its part.
    pub fn on_float(&mut self, granted: Amount, until: Height) {
        let FloatAsk::Unanswered { cap, .. } = self.link.talk().float else { return };
        let awaited = self.notes().float_need().awaited;
        let left = granted.saturating_sub(awaited);
        let line = self.channels.home.as_ref().map(|it| it.line).filter(|_| cap.max(granted) > 0);
        self.till.set_float(line.map(|line| Float { line, granted, left, until }));
        self.link.talk().float = FloatAsk::Answered(FloatNeed { cap, awaited, left });
    }
}
