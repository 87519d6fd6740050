//! Reading the accounts of earlier releases. The rest of the crate sees only the current layout.

mod layouts;

use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::upgrade;

use crate::account::{ACCOUNT, Account};
use crate::parts::diary::Diary;
use crate::records::home::Home;

const FIRST_WITH_DIARY: u8 = 7;
const FIRST_WITH_PIECES: u8 = 10;

pub(crate) fn decode_account(bytes: &[u8]) -> Result<Account, DecodeError> {
    let mut account: Account = match bytes {
        [1, fields @ ..] => layouts::decode_version_1(fields)?,
        [2, fields @ ..] => layouts::decode_version_2(fields)?,
        [3, fields @ ..] => layouts::decode_version_3(fields)?,
        [4, fields @ ..] => layouts::decode_version_4(fields)?,
        // It lacks only the newest kind of channel.
        [5, fields @ ..] => upgrade::decode(fields)?,
        _ => ACCOUNT.decode(bytes)?,
    };
    if bytes[0] < FIRST_WITH_DIARY {
        account.diary = Diary::of_upgrade(account.next_number);
    }
    if bytes[0] == FIRST_WITH_DIARY {
        upgrade_from_0_7(&mut account);
    }
    if (FIRST_WITH_DIARY..FIRST_WITH_PIECES).contains(&bytes[0]) {
        account.diary.writer.retell_large_entries();
        if account.ended.iter().any(Home::is_stranded) {
            account.diary.read_again_for_close();
        }
    }
    Ok(account)
}

/// Its restores kept no doubt of a silent relay, or of a purse.
pub(crate) fn upgrade_from_0_7(account: &mut Account) {
    let used = account.ended.iter().map(|it| &it.ticket.relay).chain(&account.past_relays);
    let silent = used.filter(|relay| account.unasked.contains_key(relay)).copied();
    account.diary.upgrade_from_0_7(account.generation > 0, silent);
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::{RelayId, codec};

    use super::*;
    use crate::parts::tests::parts_at;

    #[test]
    fn the_last_release_is_told_that_the_account_is_newer_and_older_ones_still_open() {
        let refusal =
            codec::decode_versioned::<Account>(8, &parts_at(RelayId(3)).encode_account()).err();
        assert!(matches!(refusal, Some(DecodeError::Version { .. })));
        for version in [5, 6] {
            let bytes = upgrade::encode_versioned(version, &Account::new(RelayId(3)));
            assert_eq!(decode_account(&bytes).unwrap().relay, RelayId(3));
        }
    }
}
