//! What a line of the history says of its sale.

use tallyfern_wire::Reference;
use tallyfern_wire::name::KnownName;
use tallyfern_wire::number::Number;
use tallyfern_wire::sale::OrderName;

use crate::phone::Entry;
use crate::records::outgoing::PayeeMark;
use crate::records::payment::Direction;

/// For a payment that came in, all but `order` is its payer's own claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SaleDetails {
    /// When its payer made it, from the Unix epoch. It is never later than the line.
    pub sold_ms: u64,
    /// The other party's.
    pub name: Option<KnownName>,
    /// 16 hex digits that tell the other party's wallet from others.
    pub wallet: Option<String>,
    /// The phone's or till's number that this wallet has paid.
    pub payee_number: Option<Number>,
    pub order: Option<OrderName>,
    pub refund_of: Option<Reference>,
    /// For a note: the reference of its sale, which is that of the sale's largest note.
    pub part_of: Option<Reference>,
}

impl SaleDetails {
    pub(in crate::phone) fn of(Entry { created_ms, payment }: &Entry) -> Self {
        let (slip, bill, name, mark) = match &payment.direction {
            Direction::Outgoing(sent) => {
                let slip = &sent.purchase.slip;
                (slip, slip.bill(), sent.purchase.payee_name.clone(), sent.payee_mark())
            }
            Direction::Incoming(got) => {
                let details = got.slip.details();
                let name =
                    details.payer_name.clone().map(|name| KnownName { name, is_certified: false });
                (&got.slip, got.bill(), name, details.return_to.as_ref().map(PayeeMark::of))
            }
        };
        Self {
            sold_ms: slip.sold().map_or(*created_ms, |it| it.unix_ms().min(*created_ms)),
            name,
            wallet: mark.map(|it| it.to_string()),
            payee_number: payment.outgoing().and_then(|it| it.purchase.number),
            order: bill.map(|it| it.order().clone()),
            refund_of: slip.details().refund_of,
            part_of: slip.details().part_of,
        }
    }

    /// The other party in words, as far as it is known.
    pub fn party(&self) -> Option<String> {
        let by_wallet = || self.wallet.as_ref().map(|it| format!("wallet {it}"));
        self.name.as_ref().map(KnownName::to_string).or_else(by_wallet)
    }
}
