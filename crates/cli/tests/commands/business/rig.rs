//! A daemon with its callers, and a receiver of webhooks.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use serde_json::Value;
use ureq::Agent;
use ureq::http::Request;

use crate::rig::{Running, Shell, eventually};

/// Killed when dropped.
pub struct Daemon {
    pub process: Running,
    url: String,
}

impl Daemon {
    pub fn start(shell: &Shell, wallet: &str) -> Self {
        let mut process = shell.start(&format!(
            "wallet serve -w {wallet} --listen {}:0",
            tallyfern_net::own_loopback()
        ));
        let url = process.read_until("Serving on ").rsplit(' ').next().unwrap().into();
        Self { process, url }
    }

    pub fn client(&self, token: &str) -> Client {
        Client::new(&self.url, token)
    }
}

pub fn token(shell: &Shell, wallet: &str, options: &str) -> String {
    shell.ok(&format!("wallet token add -w {wallet} {options}")).trim().into()
}

pub struct Client {
    agent: Agent,
    url: String,
    token: String,
}

impl Client {
    pub fn new(url: &str, token: &str) -> Self {
        let agent = Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
        Self { agent, url: url.into(), token: token.into() }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// `line` is the method and the path.
    pub fn attempt(&self, line: &str, body: &Value) -> Result<(u16, Value), ureq::Error> {
        let (method, path) = line.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        let request = request.header("authorization", format!("Bearer {}", self.token));
        let mut answer = match body {
            Value::Null => self.agent.run(request.body(()).unwrap()),
            body => self.agent.run(request.body(body.to_string()).unwrap()),
        }?;
        let body = answer.body_mut().read_to_vec()?;
        Ok((answer.status().as_u16(), serde_json::from_slice(&body).unwrap_or_default()))
    }

    /// Sends the body only once the daemon has asked for it, and after `meanwhile`. Gives the status line.
    pub fn linger(&self, line: &str, body: &Value, meanwhile: impl FnOnce()) -> String {
        let (body, token) = (body.to_string(), &self.token);
        let stream = TcpStream::connect(self.url.trim_start_matches("http://")).unwrap();
        let head = format!("host: shop\r\nauthorization: Bearer {token}\r\nexpect: 100-continue");
        write!(&stream, "{line} HTTP/1.1\r\n{head}\r\ncontent-length: {}\r\n\r\n", body.len())
            .unwrap();
        let mut lines = BufReader::new(&stream).lines().map(Result::unwrap);
        assert_eq!(lines.next().unwrap(), "HTTP/1.1 100 Continue");
        meanwhile();
        write!(&stream, "{body}").unwrap();
        lines.nth(1).unwrap()
    }

    #[track_caller]
    pub fn expect(&self, status: u16, line: &str, body: &Value) -> Value {
        let (found, answer) = self.attempt(line, body).unwrap();
        assert_eq!(found, status, "{line}: {answer}");
        answer
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        self.expect(200, &format!("GET {path}"), &Value::Null)
    }

    #[track_caller]
    pub fn get_until(&self, path: &str, is_done: impl Fn(&Value) -> bool) -> Value {
        eventually(|| {
            Some(self.get(path))
                .map(|it| if is_done(&it) { Ok(it) } else { Err(format!("{path}: {it}")) })
                .unwrap()
        })
    }

    pub fn list(&self, path: &str, field: &str) -> Vec<Value> {
        self.get(path)[field].as_array().unwrap().clone()
    }

    /// All of it, in small pages.
    pub fn history(&self, filter: &str) -> Vec<Value> {
        let (mut lines, mut before) = (Vec::new(), String::new());
        loop {
            let page = self.get(&format!("/v1/history?limit=7{filter}{before}"));
            lines.extend(page["lines"].as_array().unwrap().clone());
            let Some(next) = page["next"].as_u64() else { return lines };
            before = format!("&before={next}");
        }
    }
}

#[derive(Default)]
pub struct Inbox {
    pub is_down: bool,
    pub refused_posts: usize,
    pub events: Vec<Value>,
    /// Of all posts, taken or not.
    pub ids: BTreeSet<String>,
}

/// Gives its address. While it is down it hangs up on every other post, and answers the rest with 503.
pub fn receiver(inbox: Arc<Mutex<Inbox>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/hook", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| _ = take_post(&it, &inbox))
    });
    url
}

fn take_post(mut stream: &TcpStream, inbox: &Mutex<Inbox>) -> Option<()> {
    let mut reader = BufReader::new(stream);
    let head: Vec<_> =
        reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
    let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok())?;
    let post: Value = serde_json::from_reader(reader.take(length)).ok()?;
    let mut inbox = inbox.lock().unwrap();
    inbox.ids.extend(head.iter().filter_map(|it| it.strip_prefix("webhook-id: ").map(Into::into)));
    let status = if inbox.is_down {
        inbox.refused_posts += 1;
        inbox.refused_posts.is_multiple_of(2).then_some(503)?
    } else {
        inbox.events.extend(post["events"].as_array()?.clone());
        200
    };
    write!(stream, "HTTP/1.1 {status} -\r\ncontent-length: 0\r\nconnection: close\r\n\r\n").ok()
}
