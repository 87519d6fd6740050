//! The checkers. They read only what was stored, sent, shown or mined.

mod backing;
mod books;
mod calls;
mod channels;
mod closes;
mod cover;
mod envelopes;
mod money;
mod notes;
mod orders;
mod payments;
mod relay_books;
mod reorgs;
mod reveals;
mod stall;
mod summonses;
mod syncs;
mod tokens;
mod wiretap;
mod withdrawals;

use tallyfern_wallet::Event;
use tallyfern_wire::chain::is_commitment;
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;

pub(crate) use cover::Promises;
pub(crate) use wiretap::Wiretap;

use crate::world::BURIAL_BLOCKS;
use crate::{Finding, Party, World};

/// The relays' stored payments and mail.
const PAYMENT_PREFIXES: [u8; 2] = *b"pm";

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn unless(&mut self, holds: bool, check: &'static str, detail: impl FnOnce() -> String) {
        self.0.extend((!holds).then(|| Finding { check, detail: detail() }));
    }
}

impl World {
    /// All that is wrong with a drained world.
    pub fn check(&self) -> Vec<Finding> {
        let mut findings = Findings(self.env.history.findings.clone());
        self.check_violations(&mut findings);
        let payments = self.payments();
        self.check_payments(&payments, &mut findings);
        self.check_stalls(&payments, &mut findings);
        self.check_orders(&payments, &mut findings);
        self.check_notes(&payments, &mut findings);
        self.check_closes(&payments, &mut findings);
        self.check_summonses(&mut findings);
        self.check_money(&payments, &mut findings);
        self.check_relay_books(&payments, &mut findings);
        self.honest_phones().into_iter().for_each(|it| self.check_books(it, &mut findings));
        findings.0.extend(self.leftovers().map(|detail| Finding { check: "left over", detail }));
        for relay in self.honest_relays() {
            let kept = self.env.relay_stores[usize::from(relay)].kept_channels();
            // A phone that cheats may leave its own money lying.
            let is_cheats =
                |tag| matches!(self.env.history.thefts.get(&tag), Some((_, Side::Guest)));
            let waiting: Vec<_> = self.withheld_tokens().flat_map(|(_, phones)| phones).collect();
            let id =
                |&phone: &usize| self.env.shape.seed_of(Party::Phone(phone)).link_key().public();
            let kept = kept.filter(|it| !waiting.iter().any(|phone| it.is_with(id(phone))));
            let kept = kept.filter(|it| {
                !is_cheats(it.channel.terms().tag()) && self.env.history.cheats.is_empty()
            });
            let spends = kept.filter_map(|it| self.spend(it.channel.terms().funding));
            // A splice or a friendly close may come at any time, even after the drain's burial.
            let count = spends
                .filter(|it| is_commitment(&it.tx) || it.height + BURIAL_BLOCKS <= self.height())
                .count();
            findings.unless(count == 0, "left over", || {
                format!("relay-{relay} keeps {count} closed channels")
            });
        }
        findings.0
    }

    /// The rare paths that the run has been seen to take.
    pub fn rarities(&self) -> &[&'static str] {
        &self.env.wiretap.rarities
    }

    fn is_honest(&self, party: Party) -> bool {
        !self.env.history.cheats.contains(&party)
    }

    fn has_lost_a_store(&self, party: Party) -> bool {
        matches!(party, Party::Phone(phone) if self.env.history.lost_payments.contains_key(&phone))
    }

    fn is_honest_relay(&self, relay: u16) -> bool {
        self.is_honest(Party::Replica(relay, 0))
    }

    fn honest_relays(&self) -> impl Iterator<Item = u16> {
        (0..self.env.shape.relays).filter(|&relay| self.is_honest_relay(relay))
    }

    pub(crate) fn honest_phones(&self) -> Vec<usize> {
        (0..self.env.shape.phones).filter(|&phone| self.is_honest(Party::Phone(phone))).collect()
    }

    /// With a cheat in the world, others are right to complain.
    fn check_violations(&self, findings: &mut Findings) {
        let history = &self.env.history;
        if !history.cheats.is_empty() {
            return;
        }
        // Another copy may have used the channel.
        let is_news_to_copy = |text: &str| text.contains("is now read-only");
        let troubles = history.events.iter().filter_map(|it| match &it.what {
            Event::Trouble(text) if is_news_to_copy(text) && self.has_lost_a_store(it.party) => {
                None
            }
            Event::Trouble(text) if self.is_true_cancellation(it, text) => None,
            Event::Trouble(text) => Some((it.party, it.at_ms, text)),
            _ => None,
        });
        let logs = history.logs.iter().map(|it| (it.party, it.at_ms, &it.what));
        let signs = ["broke the protocol", "sent nonsense", "malformed"];
        let complaints = logs.filter(|(.., line)| signs.iter().any(|sign| line.contains(sign)));
        for (party, at_ms, text) in troubles.chain(complaints) {
            findings.unless(false, "violation", || format!("{party:?} at {at_ms} ms: {text}"));
        }
    }

    /// What a drain still waits for. Nothing can be asked of those who deal with a cheat.
    pub(crate) fn leftovers(&self) -> impl Iterator<Item = String> {
        let has_cheats = self
            .env
            .history
            .cheats
            .iter()
            .any(|it| !matches!(it, Party::Tower(_) | Party::Stranger(_)));
        let unsettled = self.honest_phones().into_iter().filter(move |&phone| {
            let wallet = self.wallet(phone);
            let is_served = self.is_honest_relay(self.env.shape.relay_of(phone))
                && self.is_honest_relay(wallet.relay().0);
            let has_missed_close = wallet.channel().is_some() && !self.funding_is_unspent(phone);
            // Its relay has cheated it, and the only other one is draining.
            let is_robbed = self.env.history.thefts.values().any(|it| *it == (phone, Side::Host));
            let is_homeless = is_robbed
                && self.env.directory.status(wallet.relay()) != RelayStatus::Serving
                && wallet.channel().is_none();
            if is_served && !is_homeless {
                !(wallet.is_settled() || self.awaits_only_tokens(phone)) || has_missed_close
            } else {
                // A seed alone recovers nothing from a relay that refuses to help.
                wallet.close_report().is_some()
                    && !wallet.is_closed()
                    && !self.has_lost_a_store(Party::Phone(phone))
            }
        });
        let records = self.honest_relays().filter(move |_| !has_cheats).flat_map(move |relay| {
            PAYMENT_PREFIXES.into_iter().filter_map(move |prefix| {
                let (key, _) =
                    self.env.relay_stores[usize::from(relay)].scan(prefix).find(|(key, _)| {
                        !self.is_left_by_a_cheat(relay, &key[1..])
                            && !self.is_token_withheld(&key[1..])
                    })?;
                Some(format!("relay-{relay} keeps record {} {:02x?}", prefix as char, &key[1..5]))
            })
        });
        let trunks = std::iter::once(()).filter(move |()| !has_cheats && !self.has_all_trunks());
        let phones = unsettled.map(|phone| {
            let open = self.env.phone_stores[phone].payments.values().find(|it| it.is_open());
            format!("phone-{phone} is not settled: {:?}", open.map(|it| &it.direction))
        });
        let trunks = trunks.map(|()| "two relays have no trunk".to_owned());
        let waiting =
            (self.ledger().mempool_len() > 0).then(|| "the mempool is not empty".to_owned());
        let locked = self.honest_relays().filter(move |_| !has_cheats).filter_map(|relay| {
            let mut trunks = self.env.relay_stores[usize::from(relay)]
                .kept_channels()
                .filter(|it| it.peer().is_some());
            let is_locked = |it: &tallyfern_channel::Channel| {
                it.live_states().any(|live| !live.state.locks.is_empty())
                    && !self.is_unfunded(it)
                    && self.spend(it.terms().funding).is_none()
            };
            trunks
                .any(|it| is_locked(&it.channel))
                .then(|| format!("relay-{relay} has a lock on a trunk"))
        });
        phones.chain(waiting).chain(locked).chain(records).chain(trunks).chain(self.unswept())
    }
}
