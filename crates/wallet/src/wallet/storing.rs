//! Making a wallet, loading it, and storing it for itself or for an heir.

use serde::{Deserialize, Serialize};
use tallyfern_channel::first_revocation_hashes;
use tallyfern_wire::RelayId;
use tallyfern_wire::codec::{self, DecodeError};
use tallyfern_wire::crypto::Nonce;

use crate::account::Account;
use crate::config::Setup;
use crate::io::Turn;
use crate::parts::Parts;
use crate::records::custody::{HandoverError, Heir, Role};
use crate::records::home::Custody;
use crate::records::mark::Mark;
use crate::records::payment::Payment;
use crate::upgrade::decode_account;
use crate::wallet::Wallet;

const ESTATE_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Estate {
    account: Vec<u8>,
    open_payments: Vec<Vec<u8>>,
    extra: Vec<u8>,
}

impl Wallet {
    /// `relay` must be in the directory.
    pub fn new(setup: Setup, relay: RelayId) -> Self {
        let mut parts = Parts::new(setup, Account::new(relay));
        parts.ownership.own();
        Self { parts }
    }

    /// Loads a wallet from what its turns have stored. To do more than look at it, call `check_mark` next.
    pub fn load(
        setup: Setup,
        account: &[u8],
        open_payments: Vec<Payment>,
    ) -> Result<Self, DecodeError> {
        let mut parts = Parts::new(setup, decode_account(account)?);
        parts.load_payments(open_payments);
        // Only earlier releases restored into an open channel.
        if parts.recovery.restore.is_some() && parts.channels.home.is_some() {
            parts.yield_to_successor().forswear_channels();
        }
        Ok(Self { parts })
    }

    /// On the new phone: a wallet that waits for [`Self::inherit`].
    pub fn await_handover(setup: Setup) -> Self {
        let mut wallet = Self::new(setup, RelayId(0));
        wallet.parts.ownership.take_role(Role::Awaiting(wallet.parts.effects.draw()));
        wallet
    }

    /// For the old phone's [`Self::hand_over`], while this wallet waits.
    pub fn heir(&self) -> Option<Heir> {
        let seed = self.parts.ownership.awaited_seed().ok()?;
        Some(Heir::new(
            &self.parts.settings.seed,
            &self.parts.directory,
            first_revocation_hashes(seed),
        ))
    }

    /// All that the heir needs, sealed for it, with `extra` for its caller. `None` before
    /// `Event::HandedOver`. It can be made again, as the heir takes it only once.
    pub fn estate(&mut self, extra: Vec<u8>) -> Option<Vec<u8>> {
        let Role::HandedOver(heir) = self.parts.ownership.role else { return None };
        let open_payments = self.parts.open_payments().iter().map(Payment::encode).collect();
        let estate = Estate { account: self.parts.encode_account(), open_payments, extra };
        let nonce: Nonce = self.parts.effects.draw_bytes();
        let sealed = heir.key(&self.parts.settings.seed).seal(nonce, &[], codec::encode(&estate));
        Some(codec::encode_versioned(ESTATE_VERSION, &(nonce, sealed)))
    }

    /// On the new phone: becomes the wallet that the old one was, and gives back `extra`.
    /// Nothing changes on an error.
    pub fn inherit(&mut self, estate: &[u8]) -> Result<Vec<u8>, HandoverError> {
        let (seed, words) = (self.parts.ownership.awaited_seed()?, self.parts.settings.seed);
        let unreadable = |error| match error {
            codec::DecodeError::Version { found, supported } if found > supported => {
                HandoverError::Version
            }
            _ => HandoverError::Foreign,
        };
        let (nonce, sealed): (Nonce, Vec<u8>) =
            codec::decode_versioned(ESTATE_VERSION, estate).map_err(unreadable)?;
        let key = Heir::new(
            &self.parts.settings.seed,
            &self.parts.directory,
            first_revocation_hashes(seed),
        )
        .key(&words);
        let plain = key.open(nonce, &[], &sealed).ok_or(HandoverError::Foreign)?;
        let Estate { account, open_payments, extra } = codec::decode(&plain).map_err(unreadable)?;
        let payments = open_payments.iter().map(|bytes| Payment::decode(bytes));
        let payments = payments.collect::<Result<Vec<_>, _>>().map_err(unreadable)?;
        let mut stored = decode_account(&account).map_err(unreadable)?;
        if let Some(home) = &mut stored.home {
            home.channel.inherit_seed(seed).or(Err(HandoverError::Foreign))?;
            home.custody = Custody::Own;
        }
        self.parts.directory.relay(stored.relay).ok_or(HandoverError::Foreign)?;
        (stored.role, stored.marks) = (Role::Writer, self.parts.ownership.marks);
        self.parts.replace_account(stored);
        self.parts.load_payments(payments);
        self.parts.outgoing.store_all();
        self.parts.incoming.store_all();
        Ok(extra)
    }

    /// Puts the account into `turn` if it has changed. The mark rolls only once in a turn, as the
    /// file must keep the one that the keystore has.
    pub(crate) fn store_account(&mut self, turn: &mut Turn) {
        // An old file would offer again what has been rejected since.
        if !self.parts.is_unsaved() && (turn.payments.is_empty() || turn.mark.is_some()) {
            return;
        }
        if turn.mark.is_none() {
            let mark = Mark(self.parts.effects.draw_bytes());
            turn.mark = Some(mark);
            self.parts.ownership.roll_mark(mark);
        }
        turn.account = Some(self.parts.take_account_write());
    }

    /// A wallet with only its seed. With coverage it asks every relay for its channel, and
    /// `Event::Restored` follows. Payments that were still in the lost outbox are gone, unpaid.
    pub fn recover(setup: Setup) -> Self {
        let mut wallet = Self::new(setup, RelayId(0));
        wallet.parts.recover_channel().begin_recovery();
        wallet
    }

    /// As [`Self::recover`], beside a history that has the lines before `next_number`.
    pub fn recover_after(setup: Setup, next_number: u64) -> Self {
        let mut wallet = Self::recover(setup);
        wallet.parts.numbers.start_at(next_number);
        wallet.parts.diary.retell_ids_afresh();
        wallet
    }
}
