//! Handing refunded payments back. A debt follows the wallet into its next channel (R5).

use tallyfern_wire::Amount;
use tallyfern_wire::phone::ToRelay;

use crate::borrows::RepayDebtHandler;
use crate::io::Event;
use crate::records::debts::{Debt, is_carried, is_repaying};
use crate::records::incoming::{Incoming, is_owed_back};

impl RepayDebtHandler<'_> {
    pub fn repay_debts(&mut self) {
        // The diary is told of a lapse only at the end of its turn.
        if !self.effects.events().iter().any(|it| matches!(it, Event::Lapsed { .. })) {
            self.diary.follow_debts();
        }
        let is_over = |got: &Incoming| {
            is_owed_back(got) && matches!(self.debt(got), Debt::NotOwed | Debt::Unprovable)
        };
        self.incoming.select(is_over).iter().for_each(|hash| self.incoming.finish(hash));
        let debts = self.incoming.iter().filter(|got| is_owed_back(got));
        let debts = Vec::from_iter(debts.filter(|got| self.debt(got) == Debt::Owed).cloned());
        if debts.is_empty() || self.ownership.read_only().is_some() {
            return;
        }
        debts.iter().for_each(|got| self.follow_state(got));
        if self.conversation().trading_session().is_some() {
            self.offer_debts(debts);
        } else if self.channels.home.is_none() && self.funds.wish.is_none() && !self.funds.stays {
            // A wallet that has left has kept the money, and only a channel can hand it back.
            self.funds.want_channel(true);
        }
    }

    /// A restore takes a debt for unpaid only in the state that it names. A later one may have repaid it.
    fn follow_state(&mut self, got: &Incoming) {
        let Some(home) = self.channels.line(got.line).filter(|it| !it.is_restored()) else {
            return;
        };
        let published = home.report().and_then(|report| report.ending?.commitment);
        let state = published.map_or(home.channel.state().number, |it| it.state);
        if got.paid_from != Some(state) {
            self.incoming.rejoin(&got.face.hash, got.line, Some(state));
        }
    }

    fn debt(&self, got: &Incoming) -> Debt {
        self.channels.debt(got, self.recovery.restored_at()).by_diary(self.diary.has_all_pages())
    }

    fn offer_debts(&mut self, debts: Vec<Incoming>) {
        let home = self.channels.home();
        let (line, state) = (home.line, home.channel.state().number);
        let owed: Amount = debts.iter().map(|got| got.face.amount).sum();
        let mut free =
            (home.channel.state().balances.guest + owed).saturating_sub(self.money().held_back());
        // Chain fees can leave less than a debt. The wallet then hands back all that it has.
        let expects_more = self.channels.is_closing()
            || self.money().has_coins_to_deposit()
            || !home.channel.state().locks.is_empty()
            || !home.channel.is_at_rest();
        for got in debts {
            let (hash, amount) = (got.face.hash, got.face.amount.min(free));
            if got.line != line {
                self.channels.note_shown(got.line, hash);
                self.incoming.carry_debt(&hash, line, state);
                self.diary.note_debt(hash);
                // Its bookmark shows a restore that has read the diary too early that a page is missing.
                self.acknowledge_end().acknowledge(&ToRelay::VerdictStored(hash));
            }
            if amount < got.face.amount && expects_more {
                continue;
            }
            free -= amount;
            // In the channel that paid it, the answer to the verdict has offered all of it already.
            let is_carried = is_carried(&hash, &self.channels.ended);
            if amount == 0 {
                self.incoming.finish(&hash);
            } else if (is_carried || amount < got.face.amount)
                && self.diary.has_debt(&hash)
                && !is_repaying(self.channels.home(), &got)
                && self.link.talk().answers.hand_back(hash)
            {
                self.link.say(&ToRelay::HandBack(hash, amount));
                self.waits.time_verdicts(true, self.context.now_ms());
            }
        }
    }
}
