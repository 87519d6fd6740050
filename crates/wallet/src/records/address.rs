//! Where money is sent on chain.

use std::fmt;
use std::str::FromStr;

use bitcoin::address::NetworkUnchecked;
use bitcoin::{AddressType, Network};
use tallyfern_wire::chain::coin_script;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::text::{NoCode, find_code, squeezed};

/// The chain is simulated, so an address of a real one is never taken or shown.
const NETWORK: Network = Network::Regtest;
const MAX_TEXT_BYTES: usize = 4096;

/// A Taproot output key, written in bech32m.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address(pub(crate) VerifyKey);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("this is not an address, or it is mistyped: addresses start with bcrt1p")]
    Unreadable,
    #[error("the address belongs to another chain: those of this one start with bcrt1p")]
    Network,
    #[error("only a Taproot address can be paid: those start with bcrt1p")]
    Kind,
    #[error("nobody could spend from this address: its key is not valid")]
    Key,
    #[error("the text has more than one address: give only the one to pay")]
    Several,
    #[error(
        "the link asks for an amount or other terms, which are not read: give its address alone"
    )]
    Terms,
    #[error("the address is over {MAX_TEXT_BYTES} bytes")]
    TooLong,
}

impl Address {
    /// `None` if the key is not on the curve.
    pub fn of(key: VerifyKey) -> Option<Self> {
        key.point().map(|_| Self(key))
    }

    pub fn key(&self) -> VerifyKey {
        self.0
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let script = coin_script(&self.0).expect("an address has a valid key");
        bitcoin::Address::from_script(&script, NETWORK).expect("it is a Taproot script").fmt(f)
    }
}

/// Takes either letter case, and ignores spaces, line breaks and invisible marks. It may be in a
/// sentence or a link.
impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(AddressError::TooLong);
        }
        let code = match find_code(text, "bcrt1") {
            Ok(pasted) if has_terms(pasted.after) => return Err(AddressError::Terms),
            Ok(pasted) => pasted.code,
            Err(NoCode::Several) => return Err(AddressError::Several),
            // These are read only to name what is wrong with them.
            Err(NoCode::Damaged(word)) => word,
            Err(NoCode::Missing) => squeezed(text),
        };
        let read: bitcoin::Address<NetworkUnchecked> =
            code.parse().or(Err(AddressError::Unreadable))?;
        let address = read.require_network(NETWORK).or(Err(AddressError::Network))?;
        let is_taproot = address.address_type() == Some(AddressType::P2tr);
        let program = address.witness_program().filter(|_| is_taproot).ok_or(AddressError::Kind)?;
        let key = VerifyKey(program.program().as_bytes().try_into().or(Err(AddressError::Kind))?);
        Self::of(key).ok_or(AddressError::Key)
    }
}

/// Whether a link (BIP 21) goes on to say more than a label.
fn has_terms(after: &str) -> bool {
    let after = squeezed(after);
    let mut fields = after.strip_prefix('?').unwrap_or_default().split(['&', ';']);
    fields.any(|it| it.starts_with("amount=") || it.starts_with("req-"))
}

#[cfg(test)]
mod tests {
    use bitcoin::bech32::{Hrp, segwit};
    use tallyfern_wire::crypto::Secret;

    use super::*;

    #[test]
    fn an_address_is_read_back_and_one_that_would_lose_the_money_is_refused() {
        let address = Address(Secret([1; 32]).coin_key().public());
        let text = address.to_string();
        assert_eq!(format!(" {}\r\n", text.to_uppercase()).parse(), Ok(address));
        assert_eq!(format!("\u{200e}{text}\u{202c}").parse(), Ok(address));
        for message in ["<@>", "“@”", "Send it to @, thanks", "@ please", "bitcoin:@?label=Me"]
        {
            assert_eq!(message.replace('@', &text).parse(), Ok(address), "{message}");
        }
        let (here, real) = (Hrp::parse_unchecked("bcrt"), Hrp::parse_unchecked("bc"));
        for (text, error) in [
            (text[..text.len() - 1].into(), AddressError::Unreadable),
            (format!("{text} or {text}"), AddressError::Several),
            (format!("bitcoin:{text}?label=Me&amount=0.1"), AddressError::Terms),
            (segwit::encode_v1(real, &address.0.0).unwrap(), AddressError::Network),
            (segwit::encode_v0(here, &address.0.0).unwrap(), AddressError::Kind),
            (segwit::encode_v1(here, &[0xff; 32]).unwrap(), AddressError::Key),
        ] {
            assert_eq!(text.parse::<Address>(), Err(error));
        }
    }
}
