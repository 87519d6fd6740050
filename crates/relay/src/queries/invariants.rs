//! What must hold between the relay's parts after every turn. Each part checks itself.

use crate::borrows::InvariantsQuery;
use crate::invariants::{Broken, holds};
use crate::parts::channels::Party;
use crate::parts::mail::Upstream;

impl InvariantsQuery<'_> {
    fn check_trunks(&self) -> Result<(), Broken> {
        let (mut trunks, mut locks) = (0, 0);
        self.channels.inspect(|tag, record| {
            let Party::Relay(relay) = record.party else { return Ok(()) };
            trunks += 1;
            holds(self.peers.trunks(relay).get(tag).is_some(), "a peer has each of its trunks")
        })?;
        self.payments.inspect(|hash, payment| {
            let Some(tag) = payment.trunk else { return Ok(()) };
            locks += 1;
            let trunk = self.peers.trunks(payment.payee_relay).get(&tag);
            holds(trunk.is_some_and(|it| it.has_offered(hash)), "a payment's trunk counts its lock")
        })?;
        let all = || self.peers.ids().flat_map(|relay| self.peers.trunks(relay).iter());
        all().try_for_each(|(_, trunk)| trunk.check())?;
        holds(all().count() == trunks, "each trunk has a channel")?;
        let expiries = self.peers.ids().flat_map(|relay| {
            let trunks = self.peers.trunks(relay).iter();
            trunks.flat_map(move |(_, trunk)| trunk.expiries().map(move |it| (relay, it)))
        });
        holds(self.peers.timeouts().are_of(expiries), "the timeouts are those of the locks")?;
        let offered: usize = all().map(|(_, trunk)| trunk.offered().count()).sum();
        holds(offered == locks, "each lock that a trunk counts has a payment")
    }

    pub fn check(&self) -> Result<(), Broken> {
        self.channels.check()?;
        self.payments.check()?;
        self.mail.check()?;
        self.notes.check()?;
        self.members.check()?;
        self.forwardings.check()?;
        self.sessions.check()?;
        self.utxos.check()?;
        self.liquidity.check()?;
        self.loans.check(|phone| {
            let unsettled = self.channels.attempts(phone).chain(self.channels.closing(phone));
            unsettled.chain(self.channels.current(&phone)).next().is_some()
        })?;
        self.check_trunks()?;
        self.mail.inspect(|_, mail| {
            let is_with = |tag, party: &dyn Fn(Party) -> bool| {
                self.channels.peek(&tag, |record| party(record.party)) == Some(true)
            };
            let is_payees = |party| matches!(party, Party::Phone { id, .. } if id == mail.payee);
            holds(
                mail.claim.is_none_or(|tag| is_with(tag, &is_payees)),
                "a claim lock is in a channel of its payee",
            )?;
            holds(
                mail.upstream != Some(Upstream::Hold) || mail.origin == self.settings.id,
                "only this relay's own payer has a hold as the lock upstream",
            )
        })
    }
}
