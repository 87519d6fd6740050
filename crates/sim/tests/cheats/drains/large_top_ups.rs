//! A top-up that needs most of a relay's free funds, while strangers keep it past its bound.

use super::*;

fn is_each_sale_paid(is_past_the_bound: bool) -> bool {
    let mut world = metered(Shape { phone_balance: 4 * START, ..shape(1) });
    is_past_the_bound.then(|| pass_the_bound(&mut world));
    (0..36).all(|_| is_paid(&mut world, PAYER, 50_000))
}

#[test]
#[should_panic(expected = "the top-up waits")]
fn past_the_bound_a_top_up_of_over_half_the_free_funds_is_made() {
    assert!(is_each_sale_paid(false));
    assert!(is_each_sale_paid(true), "the top-up waits");
}
