//! A market day, played through the command line. Each code passes as a picture, through a decoder.

mod answers;
mod backups;
mod daemons;
mod days;
mod faults;
mod late;
mod names;
mod notes;
pub mod numbers;
mod old_offices;
mod orders;
mod passes;
mod payrolls;
mod repeats;
pub mod rig;
mod second_thoughts;
mod sleepers;
mod statements;
mod tickets;
mod tokens;
mod views;
mod wrong_clocks;

use self::rig::Market;

/// Alice buys and Bob sells. A phone has coverage only during a command that goes online.
#[test]
fn a_market_day() {
    let market = Market::open();
    tickets::a_sale_with_only_the_buyer_online(&market);
    tickets::a_buyer_pays_cash_instead(&market);
    tickets::a_payment_with_little_time_buys_nothing(&market);
    let sale = orders::two_buyers_pay_one_order(&market);
    orders::a_part_is_refunded(&market, &sale);
    orders::a_plain_payment_is_refunded_to_an_invoice(&market);
    notes::a_sale_with_both_phones_offline(&market);
    notes::a_regular_pays_in_bound_notes(&market);
    notes::a_buyer_spends_her_notes_twice(&market);
    tickets::the_trader_loses_his_phone(&market);
    orders::the_new_phone_knows_the_sale(&market, &sale);

    statements::the_days_statements_add_up(&market);
    statements::a_backup_takes_the_history_to_a_new_phone(&market);
    statements::a_backup_alone_has_the_history(market);
}
