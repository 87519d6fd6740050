//! A market day, played through the command line. Each code passes as a picture, through a decoder.

mod daemons;
mod rig;
mod tickets;

use self::rig::Market;

/// Alice buys and Bob sells. A phone has coverage only during a command that goes online.
#[test]
fn a_market_day() {
    let market = Market::open();
    tickets::a_sale_with_only_the_buyer_online(&market);
    tickets::a_buyer_pays_cash_instead(&market);
    tickets::a_payment_with_little_time_buys_nothing(&market);
    tickets::the_trader_loses_his_phone(&market);
}
