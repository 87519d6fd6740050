//! A leader and two followers, dialled by TCP or by datagram.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use tallyfern_net::datagram::Outlook;
use tallyfern_net::{ConnectionId, Dial, Event, Limits, Switchboard};
use tallyfern_wire::crypto::{DhKey, Secret};

use super::*;

fn key(seed: u8) -> Arc<DhKey> {
    Arc::new(Secret([seed; 32]).link_key())
}

async fn serve(port: u16) {
    let (board, mut events) = Switchboard::new();
    board.set_accepting(port == 7000);
    let address = format!("127.0.0.2:{port}");
    board.listen_for_phones(&address, key(1), |_| Some(Limits::phones())).await.unwrap();
    while let Some(event) = events.recv().await {
        if let Event::Accepted { connection, hello: bytes, .. }
        | Event::Frame { connection, bytes } = event
        {
            let board = board.clone();
            tokio::spawn(async move {
                sleep(SERVICE).await;
                board.send(connection, answer(&bytes));
            });
        }
    }
}

pub struct Client {
    board: Switchboard,
    keys: [Arc<DhKey>; 2],
    by_datagram: bool,
    waiting: Rc<RefCell<HashMap<ConnectionId, oneshot::Sender<bool>>>>,
}

pub fn start(by_datagram: bool) -> (super::Client, mpsc::Sender<oneshot::Sender<Duration>>) {
    let [leader, ..] = [7000, 7001, 7002].map(|port| on_own_thread(move || serve(port)));
    let (board, mut events) = Switchboard::new();
    let client = Client { board, keys: [key(2), key(1)], by_datagram, waiting: Rc::default() };
    let waiting = client.waiting.clone();
    spawn_local(async move {
        while let Some(event) = events.recv().await {
            if let Event::Frame { connection, .. } | Event::Closed { connection, .. } = event
                && let Some(waiter) = waiting.borrow_mut().remove(&connection)
            {
                let _ = waiter.send(matches!(event, Event::Frame { .. }));
            }
        }
    });
    (super::Client::Ours(client), leader)
}

impl Client {
    pub async fn visit(&self, server: SocketAddr, round_trip: Duration, wake: Wake) -> Option<()> {
        let addresses = [7001, 7000, 7002].map(|port| format!("{}:{port}", server.ip())).into();
        let (own_key, peer_key) = (self.keys[0].clone(), self.keys[1].public());
        let dial = Dial {
            addresses,
            own_key,
            peer_key,
            hello: question(wake[0]),
            limits: Limits::phones(),
        };
        let connection = match self.by_datagram {
            true => self.board.dial_by_datagram(dial, Outlook { round_trip, long_answer: false }),
            false => self.board.dial(dial),
        };
        for (turn, sizes) in wake.into_iter().enumerate() {
            if turn > 0 {
                self.board.send(connection, question(sizes));
            }
            let (waiter, answered) = oneshot::channel();
            self.waiting.borrow_mut().insert(connection, waiter);
            answered.await.ok()?.then_some(())?;
        }
        self.board.close(connection);
        Some(())
    }
}
