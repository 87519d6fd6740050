//! What an operator is told about mistakes.

use tallyfern_tower::{Config, Server, prefill};
use tallyfern_wire::TowerId;
use tallyfern_wire::envelope::Finding::{Full, Good};
use tallyfern_wire::envelope::Record;

use crate::site;
use crate::support::network::seed;
use crate::support::phone::junk;

#[tokio::test]
async fn a_tower_that_cannot_start_names_the_cause() {
    let site = site(2).await;
    let (good, other) = (&site.configs[0], &site.configs[1]);
    let running = Server::start(good.clone()).await.unwrap();
    for (config, cause) in [
        (Config { id: TowerId(7), ..other.clone() }, "has no tower-7"),
        (Config { secrets: None, ..other.clone() }, "must have either `secrets`"),
        (Config { secrets: Some("absent".into()), ..other.clone() }, "absent: No such file"),
        (
            Config { secrets: good.secrets.clone(), ..other.clone() },
            "the seed is not that of tower-1",
        ),
        (Config { bury_blocks: Some(9), ..other.clone() }, "below the penalty window of 150"),
        (
            Config { data_dir: good.directory.clone(), ..other.clone() },
            "cannot use the data folder",
        ),
        (Config { data_dir: good.data_dir.clone(), ..other.clone() }, "another tower is using it"),
        (Config { listen: good.listen.clone(), ..other.clone() }, &good.listen),
    ] {
        let error = format!("{:#}", Server::start(config).await.err().unwrap());
        assert!(error.contains(cause), "{error}");
    }
    running.stop().await.unwrap();
    prefill(&good.data_dir, 10, 0).unwrap();
    assert!(prefill(&good.data_dir, 10, 0).is_err());
}

#[tokio::test]
async fn a_config_file_takes_relative_paths_and_its_limits_hold() {
    let mut site = site(1).await;
    let (file, seed) = (site.data_dir(0).with_extension("toml"), seed("tower", 0));
    let (listen, seed) = (&site.configs[0].listen, serde_json::to_string(&seed).unwrap());
    let text = format!(
        "\u{feff}id = 0\r\nlisten = {listen:?}\r\ndirectory = 'directory.toml'\r\n\
         data_dir = 'data'\r\nseed = {seed}\r\nmax_disk_mib = 2\r\n"
    );
    std::fs::write(&file, &text).unwrap();
    site.configs[0] = Config::read(&file).unwrap();
    assert_eq!(site.data_dir(0), file.with_file_name("data"));
    std::fs::write(&file, text.replace("mib = 2", "mib = 0")).unwrap();
    assert!(Config::read(&file).unwrap_err().to_string().contains("line 6"));

    // One of two relays may have half, and a large channel half of its reserve too.
    let uploader = site.open_channels(1).await[0].uploader(0);
    let upload = |state| uploader.upload(&[Record { bytes: vec![0; 65_000], ..junk(state) }]);
    let _tower = site.start(0);
    let findings = site.connect(0).await.exchange(&Vec::from_iter((0..19).map(upload))).await;
    assert_eq!(findings, [vec![Good; 18], vec![Full]].concat());
}
