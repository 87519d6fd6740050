//! Headless Chromium, driven over WebDriver.

use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tallyfern_net::Reservations;

use crate::client;

const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --no-proxy-server \
    --disable-background-networking --disable-component-update --disable-sync --hide-scrollbars";

pub struct Browser {
    driver: Child,
    session: String,
}

impl Browser {
    pub fn open(url: &str) -> Self {
        // Left to itself, it takes a port that is free for IPv6, and ends if IPv4 has that in use.
        let mut ports = Reservations::default();
        let port = ports.any_on(Ipv4Addr::LOCALHOST).unwrap().port();
        let mut command = Command::new("chromedriver");
        let driver = command.arg(format!("--port={port}")).stdout(Stdio::piped()).spawn();
        let mut driver = driver.expect("cannot start chromedriver");
        let lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let mut lines = lines.inspect(|line| println!("{line}"));
        assert!(lines.any(|line| line.contains("successfully")), "chromedriver has ended");
        let mut browser = Self { driver, session: format!("http://127.0.0.1:{port}/session") };

        // Chromium refuses to run its sandbox as root.
        let as_root = rustix::process::geteuid().is_root().then_some("--no-sandbox");
        let args: Vec<_> = FLAGS.split(' ').chain(as_root).collect();
        let wishes =
            json!({"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": args}}}});
        let session = browser.post("", &wishes);
        browser.session += &format!("/{}", session["sessionId"].as_str().unwrap());
        browser.resize(1360);
        browser.go(url);
        browser
    }

    pub fn run(&self, script: &str) -> Value {
        self.post("/execute/sync", &json!({"script": script, "args": []}))
    }

    /// What a reader sees there: nothing, if it is missing or hidden.
    pub fn text(&self, selector: &str) -> String {
        let element = format!("const it = document.querySelector({selector:?})");
        let text =
            self.run(&format!("{element}; return it?.checkVisibility() ? it.innerText : ''"));
        text.as_str().unwrap().split_whitespace().collect::<Vec<_>>().join(" ")
    }

    /// As the keyboard does, to whatever has the focus.
    pub fn press_enter(&self) {
        let keys = ["keyDown", "keyUp"].map(|it| json!({"type": it, "value": "\u{e007}"}));
        self.post(
            "/actions",
            &json!({"actions": [{"type": "key", "id": "keys", "actions": keys}]}),
        );
    }

    pub fn go(&self, url: &str) {
        self.post("/url", &json!({"url": url}));
    }

    pub fn resize(&self, width: u32) {
        let size = json!({"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false});
        self.devtools("Emulation.setDeviceMetricsOverride", size);
    }

    /// Leaves the whole page in `target/tmp`, for people to look at.
    pub fn screenshot(&self, name: &str) {
        let shot = self.devtools("Page.captureScreenshot", json!({"captureBeyondViewport": true}));
        let png = BASE64_STANDARD.decode(shot["data"].as_str().unwrap()).unwrap();
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("dashboard-{name}.png"));
        std::fs::write(path, png).unwrap();
    }

    fn devtools(&self, command: &str, params: Value) -> Value {
        self.post("/goog/cdp/execute", &json!({"cmd": command, "params": params}))
    }

    fn post(&self, path: &str, body: &Value) -> Value {
        let mut answer =
            client().post(format!("{}{path}", self.session)).send(body.to_string()).unwrap();
        let mut said: Value = serde_json::from_reader(answer.body_mut().as_reader()).unwrap();
        assert!(answer.status().is_success(), "{body}: {said}");
        said["value"].take()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        client().delete(&self.session).call().ok();
        self.driver.kill().and_then(|()| self.driver.wait()).ok();
    }
}
