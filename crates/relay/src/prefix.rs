//! Where each table lies in the replicated state.

/// The first byte of a table's keys. These are stored, so none may change or be used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Prefix {
    Doubts = b'D',
    Editions = b'E',
    Hellos = b'H',
    Waivers = b'J',
    KeptEditions = b'K',
    LossesByHour = b'L',
    LossesByClose = b'M',
    Accounts = b'N',
    ReportedOutcomes = b'O',
    Rivals = b'Q',
    UnclaimedLetters = b'R',
    Standing = b'S',
    TopUps = b'T',
    RecentTransactions = b'U',
    Amends = b'V',
    OwnedReceipts = b'X',
    Strays = b'Y',
    Addresses = b'a',
    Channels = b'c',
    Members = b'f',
    Loans = b'g',
    Cursor = b'h',
    PagingMark = b'k',
    ForwardingLog = b'l',
    Mail = b'm',
    Restores = b'n',
    Coins = b'o',
    Payments = b'p',
    ForwardingsRead = b'r',
    Forwardings = b'w',
    Receipts = b'x',
}
