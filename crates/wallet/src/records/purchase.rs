//! What a payer keeps of the sale that its payment is for.

use serde::{Deserialize, Serialize};
use tallyfern_wire::name::KnownName;
use tallyfern_wire::number::Number;
use tallyfern_wire::sale::{Details, MAX_SLIP_BYTES, Moment, Slip};
use tallyfern_wire::{codec, upgrade};

use crate::records::note::OwnNote;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchase {
    /// It is sealed to the payee, and must be the same in every offer of the payment.
    pub slip: Slip,
    /// As it was judged when the payment was made.
    pub payee_name: Option<KnownName>,
    /// The payment is a note, from a purse.
    pub(crate) note: Option<OwnNote>,
    /// The one under which its payee was found.
    #[serde(with = "upgrade::added_since_0_8")]
    pub number: Option<Number>,
}

impl Purchase {
    /// What a restore needs of it, which for a plain payment is nothing.
    pub(crate) fn brief(&self) -> Option<Box<Self>> {
        let details = Details { payer_name: None, return_to: None, ..self.slip.details().clone() };
        let slip = Slip::new(Moment::default(), details);
        let mut brief = Self { slip, payee_name: self.payee_name.clone(), ..*self };
        // A relay keeps no more than that.
        if codec::encode(&brief).len() > MAX_SLIP_BYTES {
            brief.payee_name.iter_mut().for_each(|it| it.name = it.name.shortened());
        }
        (brief != Self::default()).then(|| brief.into())
    }
}
