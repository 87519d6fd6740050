//! The relay's own money: its books, its coins and its plan.

mod clear_payments;
mod count_losses;
mod follow_plan;
mod keep_books;
mod stake_coins;
mod tend_funds;
mod withdraw_funds;
