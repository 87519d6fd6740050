//! Noticing an old file on which SQLite has replayed a later one's log. That can give it the latest
//! account, and so the right mark, without the payments that were made in between.

use std::collections::BTreeSet;

use super::Store;
use crate::account::Custody;
use crate::phone::{Books, Problem};
use crate::{Direction, Wallet};

impl Store {
    /// Only what no sound file of any release shows: one of the latest numbers has no line, and
    /// money is unaccounted for. Call it in the transaction that has read `wallet`.
    pub(super) fn lacks_lines(&self, wallet: &Wallet) -> Result<bool, Problem> {
        let account = &wallet.account;
        // A restore drops and renumbers payments, and is the way out for a file that lacks some.
        if account.generation > 0 || account.recovery.is_some() {
            return Ok(false);
        }
        // A transfer that has come to nothing leaves a gap too, so this only saves reading all rows.
        let query = "SELECT next + (SELECT count(*) FROM transfers WHERE number >= next)
            FROM (SELECT coalesce(max(number) + 1, 0) AS next FROM payments)";
        let listed: u64 = self.connection.query_row(query, [], |row| row.get(0))?;
        if listed >= account.next_number {
            return Ok(false);
        }
        let (mut sum, mut sent) = (0, BTreeSet::new());
        for payment in self.entries("", [])?.into_iter().map(|entry| entry.payment) {
            sum += if payment.is_open() { 0 } else { payment.change() };
            if let Direction::Outgoing(it) = payment.direction {
                sent.insert(it.face.hash);
            }
        }
        sum += self.transfers("", [])?.iter().map(|(_, it)| it.change()).sum::<i64>();
        // A channel of 0.2.0 may have been restored with no generation.
        let own = account.home.iter().filter(|home| home.custody == Custody::Own);
        let mut holds = own.flat_map(|home| &home.channel.state().locks);
        Ok(sum != Books::decode(&self.part("books")?)?.sum()
            || holds.any(|hold| !sent.contains(&hold.hash)))
    }
}
