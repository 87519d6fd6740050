//! A decimal comma that leaves a row with just as many cells as its heading.

use super::*;

#[test]
#[should_panic(expected = "the wage's decimals are dropped")]
fn a_decimal_comma_before_an_empty_last_column_changes_no_wage() {
    let paid = rows("invoice,amount (KES),days\n@,12,25", None).ok().map(|it| it[0].terms.amount);
    assert!(paid.is_none_or(|it| it == 1225), "the wage's decimals are dropped: {paid:?}");
}
