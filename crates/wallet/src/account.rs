//! The one record in which the stored parts are written. Payments have their own.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_net::datagram::CleanRun;
use tallyfern_wire::pass::Allowance;
use tallyfern_wire::upgrade::{self, Format, Layout};
use tallyfern_wire::{Amount, RelayId, codec};

use crate::config::{Settings, Setup};
use crate::context::Context;
use crate::effects::Effects;
use crate::parts::Parts;
use crate::parts::chain::unburied::Unburied;
use crate::parts::channels::ChannelsRecord;
use crate::parts::contacts::Contacts;
use crate::parts::diary::Diary;
use crate::parts::funds::FundsRecord;
use crate::parts::link::history::LinkHistoryRecord;
use crate::parts::link::round_trip::RoundTrip;
use crate::parts::link::waking::KeptWakeToken;
use crate::parts::numbers::NumbersRecord;
use crate::parts::ownership::OwnershipRecord;
use crate::parts::payee::accepted::AcceptedRecord;
use crate::parts::payer::early::LastHeight;
use crate::parts::profile::DatedProfile;
use crate::parts::purse::PursesRecord;
use crate::parts::purse::till::TillRecord;
use crate::parts::recovery::backup_starts::BackupStarts;
use crate::parts::recovery::{RecoveryRecord, Restore};
use crate::parts::relays::RelaysRecord;
use crate::parts::relays::patience::PatienceRecord;
use crate::parts::stored::Stored;
use crate::parts::towers::silences::Silences;
use crate::records::coins::{OwnCoin, Wish};
use crate::records::custody::Role;
use crate::records::home::{Home, Line, Next};
use crate::records::mark::Marks;
use crate::records::orders::Opening;

pub(crate) const ACCOUNT: Format = Format::new(&[
    (6, Layout::Of062),
    (7, Layout::Of070),
    (8, Layout::Of080),
    (9, Layout::Of090),
    (10, Layout::Current),
]);

/// Defines `Account` for reading and `Parts::encode_account` for writing, so that they cannot differ.
macro_rules! layout {
    ($($(#[$serde:meta])? $field:ident: $Type:ty = $($place:ident).+,)+) => {
        #[derive(Serialize, Deserialize)]
        pub(crate) struct Account {
            $($(#[$serde])? pub $field: $Type,)+
        }

        impl Parts {
            pub fn encode_account(&self) -> Vec<u8> {
                let mut bytes = ACCOUNT.encode(&());
                $(bytes.extend(codec::encode(&self.$($place).+ as &$Type));)+
                bytes
            }
        }
    };
}

// The fields are stored in this order. A new one goes at the end.
layout! {
    relay: RelayId = relays.relay,
    next_number: u64 = numbers.next_number,
    next_channel: u32 = channels.next_channel,
    opening: Option<Opening> = funds.opening,
    stays: bool = funds.stays,
    room: Amount = funds.room,
    wish: Option<Wish> = funds.wish,
    next: Option<Box<Next>> = channels.next,
    home: Option<Home> = channels.home,
    ended: Vec<Home> = channels.ended,
    coins: Vec<OwnCoin> = funds.coins,
    past_fees: Amount = funds.past_fees,
    past_relays: Vec<RelayId> = relays.past_relays,
    moves: u32 = relays.moves,
    move_is_stored: bool = relays.move_is_stored,
    recovery: Option<Restore> = recovery.restore,
    scans: bool = recovery.scans,
    owed_visits: BTreeMap<RelayId, u8> = relays.owed_visits,
    unasked: BTreeMap<RelayId, u8> = recovery.unasked,
    scanned: u32 = recovery.scanned,
    named_indexes: BTreeMap<RelayId, u32> = recovery.named_indexes,
    role: Role = ownership.role,
    marks: Marks = ownership.marks,
    generation: u64 = recovery.generation,
    unburied: Unburied = unburied,
    round_trip: RoundTrip = link_history.round_trip,
    attempts: u64 = reserved_attempts,
    last_height: Option<LastHeight> = last_height,
    silences: Silences = silences,
    clean_run: CleanRun = link_history.clean_run,
    waited_ms: u64 = patience.waited_ms,
    #[serde(with = "upgrade::added")]
    diary: Diary = diary,
    #[serde(with = "upgrade::added")]
    backup_starts: BackupStarts = backup_starts,
    #[serde(with = "upgrade::added")]
    wake_token: KeptWakeToken = wake_token,
    #[serde(with = "upgrade::added")]
    last_closed: Option<Line> = channels.last_closed,
    #[serde(with = "upgrade::added")]
    profile: DatedProfile = profile,
    #[serde(with = "upgrade::added")]
    accepted: AcceptedRecord = accepted,
    #[serde(with = "upgrade::added")]
    purses: PursesRecord = purses,
    #[serde(with = "upgrade::added")]
    till: TillRecord = till,
    #[serde(with = "upgrade::added_since_0_7")]
    awaits_diary: bool = recovery.awaits_diary,
    #[serde(with = "upgrade::added_since_0_8")]
    given_up: BTreeSet<RelayId> = recovery.given_up,
    #[serde(with = "upgrade::added_since_0_8")]
    contacts: Contacts = contacts,
    #[serde(with = "upgrade::added_since_0_8")]
    allowance: Option<Allowance> = funds.allowance,
    #[serde(with = "upgrade::added_since_0_8")]
    drawn_under: Option<u32> = relays.drawn_under,
    #[serde(with = "upgrade::added_since_0_8")]
    kbit_s: u16 = link_history.kbit_s,
    #[serde(with = "upgrade::added_since_0_9")]
    past_cheats: BTreeSet<RelayId> = channels.past_cheats,
    #[serde(with = "upgrade::added_since_0_9")]
    has_unlisted_coins: bool = funds.has_unlisted_coins,
    #[serde(with = "upgrade::added_since_0_9")]
    sales_limit: Option<Amount> = funds.sales_limit,
}

impl Account {
    pub fn new(relay: RelayId) -> Self {
        Self {
            relay,
            next_number: 0,
            next_channel: 0,
            opening: None,
            stays: false,
            room: 0,
            wish: None,
            next: None,
            home: None,
            ended: Vec::new(),
            coins: Vec::new(),
            past_fees: 0,
            past_relays: Vec::new(),
            moves: 0,
            move_is_stored: true,
            recovery: None,
            scans: false,
            owed_visits: BTreeMap::new(),
            unasked: BTreeMap::new(),
            given_up: BTreeSet::new(),
            scanned: 0,
            named_indexes: BTreeMap::new(),
            role: Role::Writer,
            marks: Marks::default(),
            generation: 0,
            awaits_diary: false,
            unburied: Unburied::default(),
            round_trip: RoundTrip::default(),
            attempts: 0,
            last_height: None,
            silences: Silences::default(),
            clean_run: CleanRun::default(),
            kbit_s: 0,
            waited_ms: 0,
            diary: Diary::default(),
            backup_starts: BackupStarts::default(),
            wake_token: KeptWakeToken::default(),
            last_closed: None,
            past_cheats: BTreeSet::new(),
            has_unlisted_coins: false,
            accepted: AcceptedRecord::default(),
            purses: PursesRecord::default(),
            till: TillRecord::default(),
            profile: DatedProfile::default(),
            contacts: Contacts::default(),
            allowance: None,
            sales_limit: None,
            drawn_under: None,
        }
    }
}

/// Calls a method of each part that the account holds.
macro_rules! each_stored {
    ($parts:ident.$method:ident) => {
        [
            $parts.channels.$method(),
            $parts.funds.$method(),
            $parts.relays.$method(),
            $parts.recovery.$method(),
            $parts.ownership.$method(),
            $parts.numbers.$method(),
            $parts.patience.$method(),
            $parts.link_history.$method(),
            $parts.unburied.$method(),
            $parts.diary.$method(),
            $parts.silences.$method(),
            $parts.backup_starts.$method(),
            $parts.wake_token.$method(),
            $parts.profile.$method(),
            $parts.contacts.$method(),
            $parts.accepted.$method(),
            $parts.purses.$method(),
            $parts.till.$method(),
            $parts.last_height.$method(),
            $parts.reserved_attempts.$method(),
        ]
    };
}

impl Parts {
    pub fn new(Setup { directory, seed, entropy }: Setup, account: Account) -> Self {
        Self {
            settings: Settings { seed },
            context: Context::with_lot(entropy.derive("lot", &[]).0[0]),
            effects: Effects::new(seed, entropy),
            directory,
            channels: Stored::new(ChannelsRecord {
                next_channel: account.next_channel,
                next: account.next,
                home: account.home,
                ended: account.ended,
                last_closed: account.last_closed,
                past_cheats: account.past_cheats,
            }),
            funds: Stored::new(FundsRecord {
                opening: account.opening,
                stays: account.stays,
                room: account.room,
                wish: account.wish,
                coins: account.coins,
                has_unlisted_coins: account.has_unlisted_coins,
                past_fees: account.past_fees,
                allowance: account.allowance,
                sales_limit: account.sales_limit,
            }),
            relays: Stored::new(RelaysRecord {
                relay: account.relay,
                past_relays: account.past_relays,
                moves: account.moves,
                move_is_stored: account.move_is_stored,
                owed_visits: account.owed_visits,
                drawn_under: account.drawn_under,
            }),
            recovery: Stored::new(RecoveryRecord {
                restore: account.recovery,
                scans: account.scans,
                unasked: account.unasked,
                given_up: account.given_up,
                scanned: account.scanned,
                named_indexes: account.named_indexes,
                generation: account.generation,
                awaits_diary: account.awaits_diary,
            }),
            ownership: Stored::new(OwnershipRecord {
                role: account.role,
                marks: account.marks,
                is_disowned: false,
            }),
            numbers: Stored::new(NumbersRecord { next_number: account.next_number }),
            patience: Stored::new(PatienceRecord { waited_ms: account.waited_ms }),
            link_history: Stored::new(LinkHistoryRecord {
                round_trip: account.round_trip,
                clean_run: account.clean_run,
                kbit_s: account.kbit_s,
            }),
            unburied: Stored::new(account.unburied),
            diary: Stored::new(account.diary),
            silences: Stored::new(account.silences),
            backup_starts: Stored::new(account.backup_starts),
            wake_token: Stored::new(account.wake_token),
            profile: Stored::new(account.profile),
            contacts: Stored::new(account.contacts),
            accepted: Stored::new(account.accepted),
            purses: Stored::new(account.purses),
            till: Stored::new(account.till),
            last_height: Stored::new(account.last_height),
            reserved_attempts: Stored::new(account.attempts),
            outgoing: Default::default(),
            incoming: Default::default(),
            attempts: Default::default(),
            contests: Default::default(),
            visits: Default::default(),
            search: Default::default(),
            directory_lookup: Default::default(),
            backup_fetch: Default::default(),
            chain: Default::default(),
            diary_calls: Default::default(),
            link: Default::default(),
            offered_early: Default::default(),
            unopened: Default::default(),
            waits: Default::default(),
            towers: Default::default(),
            closed_claims: Default::default(),
        }
    }

    /// For an heir, which has no payment and no conversation of its own.
    pub fn replace_account(&mut self, account: Account) {
        let (directory, seed) = (self.directory.clone(), self.settings.seed);
        let old =
            std::mem::replace(self, Self::new(Setup { directory, seed, entropy: seed }, account));
        // The draws go on with the entropy that the wallet was started with.
        (self.context, self.effects) = (old.context, old.effects);
        self.ownership.own();
    }

    pub fn is_unsaved(&self) -> bool {
        each_stored!(self.is_changed).contains(&true) && !self.ownership.is_disowned
    }

    pub fn take_account_write(&mut self) -> Vec<u8> {
        each_stored!(self.on_written);
        self.ownership.write_again_until_rolled();
        self.encode_account()
    }
}
