//! Tokens: who may call, and how much each may spend.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tallyfern_wallet::PurseWish;
use tallyfern_wallet::phone::{Phone, Store};
use tallyfern_wire::Amount;
use tallyfern_wire::crypto::{Secret, sha256};
use tallyfern_wire::invoice::Payee;
use utoipa::ToSchema;

use crate::office::Record;
use crate::refusal::Code;
use crate::spending::{HOUR_MS, Now, Spending};
use crate::{Key, Office, Refusal, Time, Units};

const MAX_TOKENS: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    Read,
    Receive,
    Spend,
}

impl Right {
    pub const ALL: [Self; 3] = [Self::Read, Self::Receive, Self::Spend];

    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Receive => "receive",
            Self::Spend => "spend",
        }
    }
}

impl FromStr for Right {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_named = |right: &Self| text.trim().eq_ignore_ascii_case(right.name());
        Self::ALL.into_iter().find(is_named).ok_or("a token may read, receive or spend")
    }
}

/// What a token allows. Its limits count fees too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub name: Key,
    pub may: BTreeSet<Right>,
    /// For one payment or withdrawal.
    pub payment_limit: Option<Units>,
    /// For any 24 hours. What is refunded still counts.
    pub daily_limit: Option<Units>,
}

#[derive(Serialize)]
pub struct TokenStatus {
    #[serde(flatten)]
    pub token: Token,
    /// It is refused until it is kept, as its office may be older than its removal.
    pub is_off: bool,
}

/// By the hash of the token's secret, which alone is kept. It ends with whether the token is off.
#[derive(Serialize, Deserialize)]
struct Grant(#[serde(with = "hex")] [u8; 32], Token, #[serde(default)] bool);

impl Record for Grant {
    const KIND: &'static str = "token";
}

/// By the token's name and an order's id: what the token was last charged for that order.
#[derive(Serialize, Deserialize)]
struct Charge {
    hour: u64,
    total: Amount,
}

impl Record for Charge {
    const KIND: &'static str = "charge";
}

/// By the token's name: whom it has had notes locked for. Open notes have no payee.
#[derive(Default, Serialize, Deserialize)]
struct PursePayees(BTreeSet<Option<String>>);

impl Record for PursePayees {
    const KIND: &'static str = "purse payees";
}

impl Token {
    /// For whoever has the wallet's own key.
    pub fn owner() -> Self {
        let name = "owner".parse().expect("it is a sound name");
        Self { name, may: Right::ALL.into(), payment_limit: None, daily_limit: None }
    }

    pub(crate) fn needs_any(&self, rights: &[Right]) -> Result<(), Refusal> {
        if rights.iter().any(|right| self.may.contains(right)) {
            return Ok(());
        }
        let names: Vec<_> = rights.iter().map(|right| right.name()).collect();
        Err(Refusal::new(
            Code::Forbidden,
            format!("this needs a token that may {}", names.join(" or ")),
        ))
    }

    pub(crate) fn needs_no_limit(&self) -> Result<(), Refusal> {
        self.needs_any(&[Right::Spend])?;
        let refusal = |_| Err(Refusal::new(Code::Forbidden, "this needs a token with no limit"));
        self.payment_limit.or(self.daily_limit).map_or(Ok(()), refusal)
    }

    pub(crate) fn check_payment(&self, total: Amount) -> Result<(), Refusal> {
        let Some(Units(most)) = self.payment_limit.filter(|it| total > it.0) else { return Ok(()) };
        let cause =
            format!("this needs {total} with its fee, and the token may pay {most} at a time");
        Err(Refusal::new(Code::OverLimit, cause))
    }

    pub(crate) fn check_charge(
        &self,
        office: &Office,
        total: Amount,
        now: Now,
    ) -> Result<(), Refusal> {
        self.spent_with(office, total, now).map(drop)
    }

    pub(crate) fn charge(&self, office: &Office, total: Amount, now: Now) -> Result<(), Refusal> {
        self.spent_with(office, total, now)?.map_or(Ok(()), |it| it.store(office, &self.name))
    }

    /// For an order that the wallet lacks, and that is about to be charged in full. After a crash or
    /// a restore this token may have paid for it before, and that is taken off the hour that had it.
    pub(crate) fn replace_charge(
        &self,
        office: &Office,
        id: u64,
        total: Amount,
        now: Now,
    ) -> Result<(), Refusal> {
        if self.daily_limit.is_none() {
            return Ok(());
        }
        let name = self.charge_name(id);
        if let Some(earlier) = office.get::<Charge>(&name)? {
            let mut spending = Spending::read(office, &self.name, now)?;
            spending.take_back(earlier.total, earlier.hour);
            spending.store(office, &self.name)?;
        }
        office.put(name, &Charge { hour: now.hour(), total })
    }

    /// Notes are charged as they are spent. But bound ones stay locked when their purse is replaced,
    /// so all that the token has locked must fit its daily limit too.
    pub(crate) fn admit_purse(
        &self,
        office: &Office,
        phone: &Phone,
        wish: &PurseWish,
    ) -> Result<(), Refusal> {
        let wallet = phone.wallet();
        if wish.amount == 0 || wallet.purse_wishes().contains(wish) {
            return Ok(());
        }
        self.check_payment(wish.amount)?;
        self.check_charge(office, wish.amount, self.catch_up(office, phone)?)?;
        let Some(Units(most)) = self.daily_limit else { return Ok(()) };
        let name = |payee: Option<Payee>| payee.map(|it| hex::encode(it.payment_key.0));
        let (mut locked, own) = (BTreeMap::<_, Amount>::new(), name(wish.payee));
        for purse in wallet.purses().iter().filter(|it| it.payee.is_some()) {
            *locked.entry(name(purse.payee)).or_default() += purse.locked;
        }
        for other in wallet.purse_wishes().iter().filter(|it| name(it.payee) != own) {
            *locked.entry(name(other.payee)).or_default() += wallet.purse_lacks(other);
        }
        let PursePayees(mut payees) = office.get(&self.name)?.unwrap_or_default();
        payees.retain(|it| locked.contains_key(it));
        payees.insert(own);
        let sum: Amount = payees.iter().filter_map(|it| locked.get(it)).sum();
        if sum.saturating_add(wish.amount) > most {
            let cause = format!("{sum} stays locked in the token's purses, and it may lock {most}");
            return Err(Refusal::new(Code::OverLimit, cause));
        }
        office.put(&self.name, &PursePayees(payees))
    }

    /// For orders that have been made, and so cannot be refused: each one's id, total and time. None
    /// counts twice.
    pub(crate) fn charge_late(
        &self,
        office: &Office,
        orders: Vec<(u64, Amount, Time)>,
        now: Now,
    ) -> Result<(), Refusal> {
        if self.daily_limit.is_none() {
            return Ok(());
        }
        let mut spending = Spending::read(office, &self.name, now)?;
        for (id, total, time) in orders {
            if office.get::<Charge>(self.charge_name(id))?.is_none() {
                spending.add(total, time);
                office
                    .put(self.charge_name(id), &Charge { hour: time.unix_ms() / HOUR_MS, total })?;
            }
        }
        spending.store(office, &self.name)
    }

    fn charge_name(&self, id: u64) -> Vec<u8> {
        [&id.to_le_bytes(), self.name.as_ref()].concat()
    }

    /// Gives a height to the charges that were made with none, and forgets those that have ended.
    pub(crate) fn follow_clock(&self, office: &Office, now: Now) -> Result<(), Refusal> {
        Spending::read(office, &self.name, now)?.store(office, &self.name)
    }

    /// `None` if there is no limit.
    fn spent_with(
        &self,
        office: &Office,
        total: Amount,
        now: Now,
    ) -> Result<Option<Spending>, Refusal> {
        let Some(Units(most)) = self.daily_limit else { return Ok(None) };
        let mut spending = Spending::read(office, &self.name, now)?;
        let left = most.saturating_sub(spending.total());
        if total > left {
            let cause = format!(
                "this needs {total} with fees, and {left} is left of the token's daily limit"
            );
            return Err(Refusal::new(Code::OverLimit, cause));
        }
        spending.add(total, now.time());
        Ok(Some(spending))
    }
}

/// Gives its secret.
pub(crate) fn add(office: &Office, token: Token) -> Result<String, Refusal> {
    let known = list(office)?;
    if known.iter().any(|it| it.name == token.name) {
        let cause = format!("there is a token {} already; remove it first", token.name);
        return Err(Refusal::new(Code::KeyTaken, cause));
    }
    if known.len() >= MAX_TOKENS {
        return Err(Refusal::invalid(format!("a wallet has up to {MAX_TOKENS} tokens")));
    }
    let secret = format!("tallytoken_{}", hex::encode(Secret::random().0));
    let hash = sha256(secret.as_bytes());
    office.put(hash, &Grant(hash, token, false)).map(|()| secret)
}

pub(crate) fn list(office: &Office) -> Result<Vec<Token>, Refusal> {
    Ok(statuses(office)?.into_iter().map(|it| it.token).collect())
}

pub(crate) fn statuses(office: &Office) -> Result<Vec<TokenStatus>, Refusal> {
    let status = |Grant(_, token, is_off)| TokenStatus { token, is_off };
    Ok(office.all()?.into_iter().map(status).collect())
}

pub(crate) fn follow_clock(office: &Office, store: &Store) -> Result<(), Refusal> {
    let mut known = None;
    for token in list(office)? {
        if Spending::has_any(office, &token.name)? {
            let now = match known {
                Some(now) => now,
                None => *known.insert(Now::new(store.stamp()?, store.directory()?.block_ms)),
            };
            token.follow_clock(office, now)?;
        }
    }
    Ok(())
}

/// The hashes of those that are on.
pub(crate) fn in_force(office: &Office) -> Result<BTreeSet<[u8; 32]>, Refusal> {
    let if_on = |Grant(hash, _, is_off)| (!is_off).then_some(hash);
    Ok(office.all()?.into_iter().filter_map(if_on).collect())
}

fn named(office: &Office, name: &Key) -> Result<Grant, Refusal> {
    let grant = office.all()?.into_iter().find(|Grant(_, token, _)| token.name == *name);
    grant.ok_or_else(|| Refusal::not_found("token"))
}

/// A later token with its name takes over its cursors, and what it has spent.
pub(crate) fn remove(office: &Office, name: &Key) -> Result<(), Refusal> {
    office.remove::<Grant>(named(office, name)?.0).map(drop)
}

pub(crate) fn keep(office: &Office, name: &Key) -> Result<(), Refusal> {
    let Grant(hash, token, _) = named(office, name)?;
    office.put(hash, &Grant(hash, token, false))
}

pub(crate) fn turn_all_off(office: &Office) -> Result<(), Refusal> {
    let turn_off = |Grant(hash, token, _)| office.put(hash, &Grant(hash, token, true));
    office.all()?.into_iter().try_for_each(turn_off)
}

/// The token that a call has come with.
#[derive(Clone, Copy)]
pub(crate) struct Bearer([u8; 32]);

impl Bearer {
    pub fn of(secret: &str) -> Self {
        Self(sha256(secret.as_bytes()))
    }

    pub fn token(self, office: &Office) -> Result<Token, Refusal> {
        let Grant(_, token, is_off) = office.get(self.0)?.ok_or_else(no_token)?;
        if is_off {
            let cause = format!(
                "the token {} is off, as the wallet's office may have come from a backup. Its \
                 owner can see `tallyfern wallet token list`",
                token.name
            );
            return Err(Refusal::new(Code::NoToken, cause));
        }
        Ok(token)
    }
}

pub(crate) fn no_token() -> Refusal {
    let cause =
        "send `Authorization: Bearer TOKEN`, with a token from `tallyfern wallet token add`";
    Refusal::new(Code::NoToken, cause)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::office::tests::office;
    use crate::spending::tests::minute;
    use crate::vouchers::Voucher;

    #[test]
    fn an_order_that_was_lost_counts_once_and_for_the_token_and_day_that_pay_it() {
        let (office, _folder) = office();
        let small = Token {
            name: "small".parse().unwrap(),
            daily_limit: Some(Units(100)),
            ..Token::owner()
        };
        let charge = |token: &Token, id, total, hour: u64| {
            let (voucher, now) = (Voucher { total, ..Voucher::default() }, minute(hour * 60));
            office
                .transact(|| token.charge(&office, voucher.put(&office, token, id, now)?, now))
                .is_ok()
        };
        assert!(charge(&Token::owner(), 1, 900, 0) && !charge(&small, 1, 900, 0));
        assert!(charge(&small, 2, 100, 0) && charge(&small, 2, 100, 20));
        assert!(!charge(&small, 3, 1, 30), "it was paid ten hours ago");
        assert!(charge(&small, 2, 100, 50) && !charge(&small, 3, 1, 50));
    }

    #[test]
    fn no_24_hours_see_more_than_the_daily_limit() {
        let (office, _folder) = office();
        let token = Token { daily_limit: Some(Units(100)), ..Token::owner() };
        let charge = |total, at: u64| token.charge(&office, total, minute(at)).is_ok();
        assert!(charge(60, 6059) && !charge(41, 6060) && charge(40, 6060));
        assert!(!charge(1, 6059 + 24 * 60 - 1), "the first charge is not yet a day old");
        assert!(!charge(1, 0), "a clock that is set back frees nothing");
        assert!(!charge(61, 6060 + 24 * 60) && charge(60, 6060 + 24 * 60));
    }
}
