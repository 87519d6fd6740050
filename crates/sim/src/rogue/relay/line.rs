//! One channel, with every stage that it has been through.

use tallyfern_channel::tx::Commitment;
use tallyfern_channel::{Channel, State};
use tallyfern_simchain::Ledger;
use tallyfern_wire::backup::Receipt;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::{ClaimEnd, Side};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Height, PaymentHash, PhoneId, StateNumber, Tag};

pub(super) struct Line {
    pub phone: PhoneId,
    pub index: u32,
    pub ticket: Ticket,
    pub channel: Channel,
    /// The channel after each step, oldest first. Proposals that it took back are among them.
    pub kept: Vec<Channel>,
    /// The channel before an update that the phone may never sign.
    pub retreat: Option<Channel>,
    pub receipts: Vec<(PaymentHash, Receipt)>,
    /// How the phone wants the claim locks of this state to end.
    pub claim_end: Option<(StateNumber, ClaimEnd)>,
    pub publish_at: Option<Height>,
    /// The last attempt to splice it.
    pub splice: Option<Tag>,
    /// The tip at which it has last looked for outputs to take.
    pub swept_at: Height,
    /// It proposes nothing more, so that it can publish the state that it has.
    pub is_frozen: bool,
    pub was_spent: bool,
    pub is_swept: bool,
    /// The true mirror at the last restore.
    pub backed_up: Option<Vec<u8>>,
}

impl Line {
    pub fn new(phone: PhoneId, index: u32, ticket: Ticket, channel: Channel) -> Self {
        Self {
            phone,
            index,
            ticket,
            kept: vec![channel.clone()],
            channel,
            retreat: None,
            receipts: Vec::new(),
            claim_end: None,
            publish_at: None,
            splice: None,
            swept_at: 0,
            is_frozen: false,
            was_spent: false,
            is_swept: false,
            backed_up: None,
        }
    }

    pub fn keep(&mut self) {
        self.kept.push(self.channel.clone());
    }

    pub fn funding(&self, ledger: &Ledger) -> OutputStatus {
        ledger.output(self.channel.terms().funding)
    }

    pub fn is_unspent(&self, ledger: &Ledger) -> bool {
        matches!(self.funding(ledger), OutputStatus::Unspent { .. })
    }

    pub fn states(&self) -> impl Iterator<Item = &State> {
        self.kept.iter().flat_map(Channel::live_states).map(|live| &live.state)
    }

    pub fn close_by(&mut self, height: Height) {
        self.publish_at = Some(self.publish_at.map_or(height, |planned| planned.min(height)));
    }

    /// The stage that knows most of the commitment that has confirmed, if one has.
    pub fn published(&self, ledger: &Ledger) -> Option<&Channel> {
        let OutputStatus::Spent(spend) = self.funding(ledger) else { return None };
        let number = tallyfern_channel::records::state_number(&spend.tx)?;
        let (terms, txid) = (self.channel.terms(), spend.tx.compute_txid());
        let is_it = |state: &State| {
            let rebuilds = |by| Commitment::new(terms, state, by).txid() == txid;
            state.number == number && [Side::Host, Side::Guest].into_iter().any(rebuilds)
        };
        let signed = self.kept.iter().rfind(|it| is_it(&it.publishable().state));
        signed.or_else(|| self.kept.iter().rfind(|it| is_it(it.newest_state())))
    }
}
