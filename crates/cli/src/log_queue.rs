//! A node's log. Whoever reads it may stop, and that must not stop the node.
//!
//! A thread writes the lines. Their author waits a moment for that, so that a sound log is whole
//! however the process ends.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

/// Past this, lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// Too short to cause an election.
const LONGEST_WAIT: Duration = Duration::from_millis(150);
/// A slow reader costs one part in this many of the node's time.
const WAITING_SHARE: u32 = 20;
const SOUND: &str = "no holder panics";

pub struct LogQueue {
    state: Mutex<State>,
    has_lines: Condvar,
    has_written: Condvar,
}

struct State {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    queued: u64,
    written: u64,
    dropped: u64,
    /// Nobody waits until this line is written, as somebody has waited for it in vain.
    overdue: u64,
    /// How long authors may still wait, and when that was so.
    allowance: (Duration, Instant),
}

impl LogQueue {
    pub fn start(sink: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let state = Mutex::new(State {
            lines: VecDeque::new(),
            bytes: 0,
            queued: 0,
            written: 0,
            dropped: 0,
            overdue: 0,
            allowance: (LONGEST_WAIT, Instant::now()),
        });
        let queue =
            Arc::new(Self { state, has_lines: Condvar::new(), has_written: Condvar::new() });
        let own = queue.clone();
        thread::Builder::new().name("log".into()).spawn(move || own.write_to(sink))?;
        Ok(queue)
    }

    /// Waits until all lines so far are written, or for `patience`.
    pub fn drain(&self, patience: Duration) {
        let state = self.state();
        let last = state.queued;
        let waited = self.has_written.wait_timeout_while(state, patience, |it| it.written < last);
        drop(waited.expect(SOUND));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(SOUND)
    }

    fn push(&self, line: &[u8]) {
        let mut state = self.state();
        if state.bytes >= MAX_QUEUED_BYTES {
            return state.dropped += 1;
        }
        state.lines.push_back(line.into());
        state.bytes += line.len();
        state.queued += 1;
        self.has_lines.notify_one();
        if state.written < state.overdue {
            return;
        }
        let (number, (left, since), started) = (state.queued, state.allowance, Instant::now());
        let allowed = LONGEST_WAIT.min(left + (started - since) / WAITING_SHARE);
        let waited = self.has_written.wait_timeout_while(state, allowed, |it| it.written < number);
        let (mut state, _) = waited.expect(SOUND);
        state.allowance = (allowed.saturating_sub(started.elapsed()), Instant::now());
        state.overdue = state.overdue.max(number);
    }

    fn write_to(&self, mut sink: impl Write) {
        loop {
            let mut state =
                self.has_lines.wait_while(self.state(), |it| it.lines.is_empty()).expect(SOUND);
            let line = state.lines.pop_front().expect("it has just been seen");
            state.bytes -= line.len();
            let dropped = if state.bytes == 0 { std::mem::take(&mut state.dropped) } else { 0 };
            drop(state);
            if dropped > 0 {
                tracing::warn!(lines = dropped, "the log was not being read, so it has a gap");
            }
            // There is nowhere to report a failure.
            sink.write_all(&line).ok();
            self.state().written += 1;
            self.has_written.notify_all();
        }
    }
}

/// Each write is one line.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn an_unread_log_keeps_its_first_lines_in_order_and_goes_on_once_it_is_read() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start(writer).unwrap();
        let (line, count) = (|number| format!("{number:999}"), 4 * MAX_QUEUED_BYTES / 1000);
        (0..count).for_each(|number| queue.push((line(number) + "\n").as_bytes()));
        let kept = queue.state().queued as usize;
        assert!((MAX_QUEUED_BYTES / 1000..count).contains(&kept), "{kept}");
        let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
        let read: Vec<_> = lines.by_ref().take(kept).collect();
        assert!(read.is_sorted() && read[0] == line(0));
        queue.push(b"later\n");
        assert_eq!(lines.next().unwrap(), "later");
    }
}
