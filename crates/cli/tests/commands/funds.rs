//! Money on its way between channels and the chain.

use rustix::process::Signal;
use tallyfern_chain::MAX_SMALL_GRANT;
use tallyfern_channel::tx::recoin;
use tallyfern_lab::cluster::Cluster;
use tallyfern_wallet::phone::Address;
use tallyfern_wire::chain;
use tallyfern_wire::channel::{Coin, SPLICE_FEE};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::limits::MAX_AMOUNT;

use crate::rig::{SMALL_CLUSTER, Shell};

#[tokio::test]
async fn an_empty_wallet_is_paid_any_amount_and_money_goes_on_and_off_the_chain() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    std::thread::scope(|scope| {
        scope.spawn(|| shell.ok("wallet new -w alice --relay 0 --balance 0 --wait 90"));
        shell.ok("wallet new -w bob --relay 1 --balance 0 --wait 90");
    });
    let address = |name| shell.ok(&format!("wallet deposit -w {name} --offline"));
    let [alices, bobs] = ["alice", "bob"].map(|name| address(name).parse::<Address>().unwrap());
    let on_chain = async |at: Address| -> u64 {
        shell.chain().coins(&at.key()).await.unwrap().iter().map(|coin| coin.amount).sum()
    };

    shell.ok("wallet deposit -w alice --faucet 9,000,000 --wait 90");
    assert_eq!(shell.balance("alice")["spendable"], 9_000_000 - SPLICE_FEE);
    shell.ok(&format!("wallet pay -w alice {} 5,000,000", shell.invoice("bob")));
    shell.sync_until("bob", |balance| balance["spendable"] == 5_000_000);

    shell.fails(&format!("wallet withdraw -w bob 5,000,000 {alices}"), 1, "too little money");
    let said = shell.ok(&format!("wallet withdraw -w bob 40,000 {alices} --wait 90"));
    assert!(said.contains("Withdrew 40,000"), "{said}");
    assert_eq!(on_chain(alices).await, 40_000);
    let bob_has = 5_000_000 - 40_000 - SPLICE_FEE;
    shell.ok(&format!("wallet leave -w bob {alices} --wait 90"));
    assert_eq!((on_chain(alices).await, on_chain(bobs).await), (40_000 + bob_has, 0));
    assert_eq!(shell.sync_until("bob", |_| true)["status"], "closed");

    let before = shell.sync_until("alice", |it| it["sending"] == 0)["spendable"].as_u64().unwrap();
    let all = before + 40_000 + bob_has;
    assert_eq!(shell.json("wallet leave -w alice --wait 90").pop().unwrap()["on_chain"], all);
    // With no channel, both commands spend plain coins.
    shell.ok(&format!("wallet withdraw -w alice 9000 {bobs} --wait 90"));
    assert_eq!(on_chain(bobs).await, 9000);
    shell.ok(&format!("wallet leave -w bob {alices} --wait 90"));
    assert_eq!(on_chain(bobs).await, 0);
    shell.ok("wallet deposit -w alice --wait 90");
    assert_eq!(shell.balance("alice")["spendable"], all - 2 * SPLICE_FEE);
    assert_eq!((on_chain(alices).await, shell.force_closes().await), (0, 0));
}

#[tokio::test]
async fn a_wallet_whose_funding_a_reorg_replaces_gets_all_its_money_into_a_new_channel() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let (chain, control) = (shell.chain(), shell.control());
    let before = chain.tip().await.unwrap().height;
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 2500"));
    shell.sync_until("bob", |it| it["spendable"] == 1_002_500);

    control.set_block_ms(None).await.unwrap();
    control.reorg(chain.tip().await.unwrap().height - before).await.unwrap();
    let relay = tallyfern_relay::Config::read(shell.path("tallyfern-data/config/relay-1.0.toml"));
    let key = relay.unwrap().settings().unwrap().seed.coin_key();
    let respend = |chain::Coin { outpoint, amount }| {
        recoin(&Coin { outpoint, amount, key: key.public() }, &key, &[], 1, 0)
    };
    let rivals = chain.coins(&key.public()).await.unwrap().into_iter().filter_map(respend);
    control.force(rivals.collect()).await.unwrap();
    control.set_block_ms(Some(200)).await.unwrap();

    let is_closed = |(status, _): &(String, i64)| status == "closed";
    shell.sync_until("bob", |it| {
        it["status"] == "open"
            && it["spendable"].as_u64() >= Some(1_002_500 - SPLICE_FEE)
            && shell.transfers("bob").iter().any(is_closed)
    });
    shell.ok(&format!("wallet pay -w bob {} 1000000", shell.invoice("alice")));
    shell.sync_until("alice", |it| it["spendable"].as_u64() > Some(1_990_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_starts_again_after_someone_has_taken_most_of_the_faucet() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    std::thread::scope(|scope| {
        for name in 0..12 {
            let shell = &shell;
            scope.spawn(move || shell.ok(&format!("wallet new -w w{name} --relay 0 --wait 90")));
        }
    });
    let (stranger, mut amount) = (Secret([7; 32]).coin_key().public(), MAX_AMOUNT);
    while amount > MAX_SMALL_GRANT {
        if shell.chain().faucet(vec![(stranger, amount)]).await.is_err() {
            amount /= 2;
        }
    }
    up.stop(Signal::TERM);
    let _up = shell.up("");
    shell.ok("wallet new -w late --relay 0 --wait 90");
    shell.ok("relays add");
}

#[tokio::test]
async fn a_cluster_starts_again_with_a_warning_if_the_faucet_refuses_its_top_up() {
    let shell = Shell::new();
    shell.up(SMALL_CLUSTER).stop(Signal::TERM);
    let (dir, program) = (shell.path("tallyfern-data"), env!("CARGO_BIN_EXE_tallyfern"));
    let key = Cluster::open(&dir, program.as_ref()).unwrap().shape().faucet_key();
    let (up, to) = (shell.up(""), Secret([7; 32]).coin_key().public());
    shell.ok("wallet new -w early --relay 0 --wait 90");
    let (mut amount, mut id) = (MAX_AMOUNT, 0);
    while amount > 1000 {
        id += 1;
        if shell.chain().faucet_signed(&key, [id; 32], vec![(to, amount)]).await.is_err() {
            amount /= 2;
        }
    }
    up.stop(Signal::TERM);
    let log = std::fs::File::create(shell.path("up.log")).unwrap();
    let _up = shell.up_with(shell.command("up").stderr(log));
    assert!(shell.read("up.log").contains("relay-0 was not topped up"));
    shell.ok("wallet new -w late --relay 0 --balance 0 --wait 90");
}

#[tokio::test]
async fn a_wallet_that_is_given_most_of_all_money_goes_on() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let alice = shell.ok("wallet deposit -w alice --offline").parse::<Address>().unwrap().key();
    let gift = async |amount| shell.chain().faucet(vec![(alice, amount)]).await;
    assert!(gift(MAX_AMOUNT).await.is_err());
    let coin = gift(MAX_AMOUNT / 8 * 7).await.unwrap()[0];
    assert!(gift(MAX_AMOUNT / 8).await.is_err());
    while !shell.chain().coins(&alice).await.unwrap().contains(&coin) {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    shell.ok("wallet deposit -w alice --wait 90");
    shell.ok(&format!("wallet pay -w alice {bob} 2500"));
    shell.sync_until("bob", |it| it["spendable"] == 1_002_500);
}
