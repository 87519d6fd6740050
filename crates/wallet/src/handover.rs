//! Moving to a new phone with the old one in hand, and no close (R8).
//!
//! The new phone makes a revocation seed and shows only its first hashes. The old one splices into
//! those, so it can never revoke in the new channel, and then seals all that it knows for its heir.

use serde::{Deserialize, Serialize};
use tallyfern_channel::first_revocation_hashes;
use tallyfern_wire::crypto::{Nonce, Secret};
use tallyfern_wire::{RelayId, RevocationHash, codec};

use crate::account::{Custody, StoredAccount};
use crate::custody::Role;
use crate::{Event, Payment, ReadOnly, Setup, Wallet};

const ESTATE_VERSION: u8 = 1;

/// What the new phone shows the old one. It holds no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heir {
    hashes: [RevocationHash; 2],
    /// Shows that both phones have the same words.
    mac: [u8; 12],
    /// And the same network. Before 0.6.0 these bytes were the end of `mac`.
    network: [u8; 4],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandoverError {
    #[error(transparent)]
    ReadOnly(#[from] ReadOnly),
    #[error("the new phone was set up with other words than this wallet's")]
    OtherWords,
    #[error("the new phone was set up for another network, or runs a release before 0.6.0")]
    OtherNetwork,
    #[error("this wallet is being handed over to another phone already")]
    OtherHeir,
    #[error("this wallet is still being restored")]
    Restoring,
    #[error("this wallet is not waiting for a handover")]
    NotAwaiting,
    #[error("the handover is damaged, or was made for another phone")]
    Foreign,
    #[error("the handover was made by a later release")]
    Version,
}

#[derive(Serialize, Deserialize)]
struct Estate {
    account: Vec<u8>,
    open_payments: Vec<Vec<u8>>,
    extra: Vec<u8>,
}

impl Heir {
    fn new(setup: &Setup, hashes: [RevocationHash; 2]) -> Self {
        let mac = setup.seed.derive("heir", &[&codec::encode(&hashes)]);
        let network = mac.derive("heir's network", &[&codec::encode(&setup.directory.authority)]);
        Self {
            hashes,
            mac: *mac.0.first_chunk().expect("a secret is longer"),
            network: *network.0.first_chunk().expect("a secret is longer"),
        }
    }

    /// A phone's code changes if it is upgraded to 0.6.0 in mid-handover.
    pub(crate) fn is_same_phone(&self, other: &Self) -> bool {
        self.hashes == other.hashes
    }

    pub(crate) fn hashes(&self) -> [RevocationHash; 2] {
        self.hashes
    }

    fn key(&self, words: &Secret) -> Secret {
        words.derive("estate key", &[&codec::encode(&self.hashes)])
    }
}

impl Wallet {
    /// On the new phone: a wallet that waits for [`Self::inherit`].
    pub fn await_handover(setup: Setup) -> Self {
        let mut wallet = Self::new(setup, RelayId(0));
        wallet.account.edit().role = Role::Awaiting(wallet.draw());
        wallet
    }

    /// For the old phone's [`Self::hand_over`], while this wallet waits.
    pub fn heir(&self) -> Option<Heir> {
        let seed = self.awaited_seed().ok()?;
        Some(Heir::new(&self.setup, first_revocation_hashes(seed)))
    }

    fn awaited_seed(&self) -> Result<Secret, HandoverError> {
        match self.account.role {
            Role::Awaiting(_) if self.account.is_disowned() => Err(ReadOnly::Copy.into()),
            Role::Awaiting(seed) => Ok(seed),
            _ => Err(HandoverError::NotAwaiting),
        }
    }

    /// On the old phone. The splice needs coverage, and `Event::HandedOver` follows. It is safe to
    /// repeat, and another heir can be named until the splice is signed.
    pub fn hand_over(&mut self, heir: Heir) -> Result<(), HandoverError> {
        let is_signed =
            self.account.next.as_ref().is_some_and(|it| it.home.custody == Custody::Heir)
                || self.session().is_some_and(|it| it.application.is_under_way());
        let fitting = Heir::new(&self.setup, heir.hashes);
        match self.account.role {
            _ if heir.mac != fitting.mac => Err(HandoverError::OtherWords),
            Role::HandedOver(named) if named.is_same_phone(&heir) => Ok(()),
            _ if self.read_only().is_some() => Ok(self.check_writer()?),
            Role::Giving(named) if named == heir => Ok(()),
            _ if heir != fitting => Err(HandoverError::OtherNetwork),
            Role::Giving(named) if !named.is_same_phone(&heir) && is_signed => {
                Err(HandoverError::OtherHeir)
            }
            _ if self.account.recovery.is_some() => Err(HandoverError::Restoring),
            _ => {
                self.account.edit().role = Role::Giving(heir);
                Ok(())
            }
        }
    }

    pub(crate) fn named_heir(&self) -> Option<Heir> {
        if let Role::Giving(heir) = self.account.role { Some(heir) } else { None }
    }

    /// The old phone's work ends once it has no channel in which it could still revoke.
    pub(crate) fn finish_handover(&mut self) {
        let is_given = self.account.next.is_none()
            && self.account.home.as_ref().is_none_or(|home| home.custody == Custody::Heir);
        let Some(heir) = self.named_heir().filter(|_| is_given && !self.is_inert()) else { return };
        let account = self.account.edit();
        account.role = Role::HandedOver(heir);
        account.ended.iter_mut().for_each(|home| home.channel.erase_seed());
        self.emit(Event::HandedOver);
    }

    /// All that the heir needs, sealed for it, with `extra` for its caller. `None` before
    /// `Event::HandedOver`. It can be made again, as the heir takes it only once.
    pub fn estate(&mut self, extra: Vec<u8>) -> Option<Vec<u8>> {
        let Role::HandedOver(heir) = self.account.role else { return None };
        let open_payments = self.open_payments().iter().map(Payment::encode).collect();
        let estate = Estate { account: self.account.encode(), open_payments, extra };
        let nonce: Nonce = self.draw_bytes();
        let sealed = heir.key(&self.setup.seed).seal(nonce, &[], codec::encode(&estate));
        Some(codec::encode_versioned(ESTATE_VERSION, &(nonce, sealed)))
    }

    /// On the new phone: becomes the wallet that the old one was, and gives back `extra`.
    /// Nothing changes on an error.
    pub fn inherit(&mut self, estate: &[u8]) -> Result<Vec<u8>, HandoverError> {
        let (seed, words) = (self.awaited_seed()?, self.setup.seed);
        let unreadable = |error| match error {
            codec::DecodeError::Version { found, supported } if found > supported => {
                HandoverError::Version
            }
            _ => HandoverError::Foreign,
        };
        let (nonce, sealed): (Nonce, Vec<u8>) =
            codec::decode_versioned(ESTATE_VERSION, estate).map_err(unreadable)?;
        let key = Heir::new(&self.setup, first_revocation_hashes(seed)).key(&words);
        let plain = key.open(nonce, &[], &sealed).ok_or(HandoverError::Foreign)?;
        let Estate { account, open_payments, extra } = codec::decode(&plain).map_err(unreadable)?;
        let payments = open_payments.iter().map(|bytes| Payment::decode(bytes));
        let payments = payments.collect::<Result<Vec<_>, _>>().map_err(unreadable)?;
        let mut stored = StoredAccount::decode(&account).map_err(unreadable)?;
        let account = stored.edit();
        if let Some(home) = &mut account.home {
            home.channel.inherit_seed(seed).or(Err(HandoverError::Foreign))?;
            home.custody = Custody::Own;
        }
        self.setup.directory.relay(account.relay).ok_or(HandoverError::Foreign)?;
        (account.role, account.marks) = (Role::Writer, self.account.marks);
        self.account = stored;
        self.load_payments(payments);
        self.outgoing.store_all();
        self.incoming.store_all();
        Ok(extra)
    }
}
