//! An address with more coins than a wallet keeps at once.

use std::time::Duration;

use tallyfern_wire::channel::SPLICE_FEE;

use crate::leaving::{address, open_phone, worth};
use crate::rig::{SMALL_CLUSTER, Shell};

const COINS: usize = 560;

#[tokio::test]
async fn a_later_sync_takes_in_the_coins_that_a_look_had_no_place_for() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new -w shop --wait 90");
    let (own, before) = (address(&shell, "shop"), shell.balance("shop")["spendable"].as_u64());
    shell.chain().faucet(vec![(own.key(), 2000); COINS]).await.unwrap();
    shell.control().mine(1).await.unwrap();
    open_phone(&shell, "shop").find_coins().await.unwrap();

    let mut phone = open_phone(&shell, "shop");
    assert!(phone.sync(Duration::from_secs(300), drop).await.unwrap());
    assert_eq!(worth(&shell, own).await, 0, "coins are left out with no word");
    let gain = 2000 * COINS as u64 - SPLICE_FEE * COINS.div_ceil(32) as u64;
    assert_eq!(Some(phone.wallet().balance().spendable), before.map(|it| it + gain));
}
