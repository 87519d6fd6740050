//! Reading and writing scripts and histories.

use tallyfern_lab::history::{self, Event};
use tallyfern_lab::script::{Checked, LineError, MAX_LINE_BYTES, MarginsName, Reader, World};

use crate::closes::breached;
use crate::run::text;

const WORLD: &str = r#"{"world":{"phones":10}}"#;
const END: &str = r#"{"t":9000,"op":"end"}"#;
const EVERY_EVENT: &str = r#"{"t":-5,"op":"pay","id":-1,"from":0,"to":1,"amount":5,"expires_at":90}
{"t":0,"op":"pay","id":2,"from":0,"to":1,"amount":5,"expiry":40}
{"t":0,"op":"wake","phone":1,"rtt_ms":300,"kbit_s":20,"cut_after":3}
{"t":0,"op":"wake","phone":1,"loss_percent":3.5,"fade_ms":200,"udp":false,"mtu":1280}
{"t":0,"op":"sleep","phone":1,"silent":true}
{"t":0,"op":"restart","phone":1,"disk":"empty"}
{"t":0,"op":"replay","phone":1}
{"t":0,"op":"delay","from":"relay-0","to":"tower-5","ms":70}
{"t":0,"op":"snapshot","node":"relay-3.2"}
{"t":0,"op":"kill","node":"relay-3.leader"}
{"t":0,"op":"pause","node":"chain"}
{"t":0,"op":"resume","node":"chain"}
{"t":0,"op":"start","node":"relay-3.2","disk":"old"}
{"t":0,"op":"partition","sides":[["relay-0"],["relay-1.0","chain"]]}
{"t":0,"op":"heal"}
{"t":0,"op":"breach","relay":2,"channels":9,"spread":true}
{"t":0,"op":"cheat","phone":1}
{"t":0,"op":"close","phone":1}
{"t":0,"op":"flood","txs":100,"blocks":3,"fee":2.5}
{"t":0,"op":"reorg","depth":2}
{"t":1,"op":"end"}"#;

fn check(script: &str) -> Result<Checked, LineError> {
    Reader::new(script.as_bytes())?.check()
}

#[track_caller]
fn assert_refused(script: &str, line: u64, cause: &str) {
    let error = check(script).unwrap_err();
    assert!(error.line == Some(line) && error.cause.contains(cause), "{cause}: {error}");
}

#[test]
fn every_event_of_the_contract_is_read_and_written_back_unchanged() {
    let script = format!("{WORLD}\n{EVERY_EVENT}");
    let checked = check(&script).unwrap();
    assert_eq!((checked.payments, checked.held_at_start, checked.end_ms), (2, 1, 1));
    let usual = World { margins: MarginsName::Short, ..World::new(10) };
    assert_eq!((checked.world, checked.warnings), (usual, vec![]));
    let lines = Reader::new(script.as_bytes()).unwrap();
    let written: Vec<_> =
        lines.map(|line| serde_json::to_string(&line.unwrap()).unwrap()).collect();
    assert_eq!(written.join("\n"), EVERY_EVENT);
}

#[test]
fn a_script_as_people_save_it_works() {
    let kill = r#"  {"op": "KILL", "node": "Relay-1.Leader", "t": 2.5}"#;
    let start = r#"{"t": 3, "op": "Start", "node": "RELAY-1", "disk": "Empty"}"#;
    let script = format!("\u{feff}{WORLD}\r\n\r\n{kill}\r\n{start}\r\n{END}\r\n \r\n");
    assert_eq!(check(&script).unwrap().events, 3);
}

#[test]
fn a_bad_event_is_refused_with_its_line_and_cause() {
    for (line, cause) in [
        (r#"{"t":5,"op":"dance\u001b"}"#, r#"unknown op "dance\u{1b}""#),
        (r#"{"t":5,"op":"wake","phone":10}"#, "unknown phone 10"),
        (r#"{"t":5,"op":"wake","phone":"one"}"#, "`phone`: invalid type"),
        (r#"{"t":5,"op":"wake"}"#, "`phone` is missing"),
        (r#"{"t":5,"op":"wake","phone":1,"phone":2}"#, "given twice"),
        (r#"{"t":5,"op":"wake","phone":1,"kbit_s":0}"#, "`kbit_s` is 0"),
        (r#"{"t":5,"op":"wake","phone":1,"loss_percent":101}"#, "`loss_percent` is 101"),
        (r#"{"t":5,"op":"wake","phone":1,"mtu":9000}"#, "`mtu` is 9000"),
        (r#"{"t":5,"op":"sleep","phone":1,"silnet":true}"#, "did you mean `silent`"),
        (r#"{"t":-5,"op":"wake","phone":1}"#, "only a `pay`"),
        (r#"{"t":4,"op":"heal"}"#, "out of order"),
        (r#"{"t":1e300,"op":"heal"}"#, "must be from"),
        (r#"{"t":5,"op":"kill","node":"tower-8"}"#, "towers 0 to 7"),
        (r#"{"t":5,"op":"kill","node":"relay-0.3"}"#, "replicas 0 to 2"),
        (r#"{"t":5,"op":"kill","node":"router"}"#, "unknown node"),
        (r#"{"t":5,"op":"partition","sides":[["relay-4"]]}"#, "relays 0 to 3"),
        (r#"{"t":5,"op":"start","node":"chain","disk":"old"}"#, "no `snapshot`"),
        (r#"{"t":5,"op":"pay","id":1,"from":0,"to":1,"amount":1}"#, "id 1 is used twice"),
        (r#"{"t":5,"op":"pay","id":2,"from":0,"to":1,"amount":-1}"#, "`amount`"),
        (r#"{"t":5,"op":"#, "not a JSON object"),
        (&"x".repeat(2 * MAX_LINE_BYTES), "longer than"),
    ] {
        let pay = r#"{"t":5,"op":"pay","id":1,"from":0,"to":1,"amount":1}"#;
        assert_refused(&format!("{WORLD}\n\n{pay}\n{line}\n{END}"), 4, cause);
    }
}

#[test]
fn a_script_starts_with_a_sound_world_and_stops_at_end() {
    assert_refused("", 1, "empty");
    assert_refused(END, 1, "must be the world");
    assert_refused(WORLD, 1, "without an `end`");
    assert_refused(&format!("{WORLD}\n{END}\n{END}"), 3, "must be the last");
    assert_refused(r#"{"world":{"phones":0}}"#, 1, "`phones` is 0");
    assert_refused(r#"{"world":{"phones":9,"replicas":2}}"#, 1, "1, 3 or 4");
    assert_refused(r#"{"world":{"phones":9,"relay":2}}"#, 1, "did you mean `relays`");
    assert_refused(r#"{"world":{"phones":9,"relay_funds":18446744073709551615}}"#, 1, "at most");
}

#[test]
fn links_are_refused_what_they_cannot_do() {
    let world = |keys: &str| format!(r#"{{"world":{{"phones":9,{keys}}}}}"#);
    let wake = |keys: &str| format!(r#"{{"t":0,"op":"wake","phone":1,{keys}}}"#);
    assert_refused(&world(r#""loss_percent":-1"#), 1, "`loss_percent` is -1");
    assert_refused(&world(r#""links":"frames","loss_percent":1"#), 1, "cannot drop");
    for (links, keys, cause) in [
        ("Frames", r#""udp":false"#, "cannot drop"),
        ("real", r#""rtt_ms":5"#, "a link of its own"),
    ] {
        let world = world(&format!(r#""links":"{links}""#));
        assert_refused(&format!("{world}\n{}", wake(keys)), 2, cause);
    }
}

#[test]
fn an_added_key_is_ignored_with_one_warning() {
    let kill = r#"{"t":0,"op":"kill","node":"chain","note":"why"}"#;
    let warnings = check(&format!("{WORLD}\n{kill}\n{kill}\n{END}")).unwrap().warnings;
    assert_eq!(warnings, [r#"line 2: unknown key "note" is ignored"#]);
}

#[test]
fn threads_write_a_history_that_reads_back_whole() {
    let foreign = text(&breached().fault(1.0, "kill", &["chain"]).history) + r#"{"ev":"weather"}"#;
    let lines: Vec<_> = history::Reader::new(foreign.as_bytes()).map(Result::unwrap).collect();
    assert!(matches!(lines.last().unwrap().event, Event::Fault(_)));

    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join(history::FILE_NAME);
    let writers =
        [history::Writer::create(&path).unwrap(), history::Writer::append(&path).unwrap()];
    std::thread::scope(|scope| {
        for writer in writers.iter().cycle().take(4) {
            let repeated = lines.iter().cycle().take(100 * lines.len());
            scope.spawn(move || repeated.for_each(|line| writer.write(line).unwrap()));
        }
    });
    writers.iter().for_each(|writer| writer.flush().unwrap());
    let read: Vec<_> = history::Reader::open(&path).unwrap().map(Result::unwrap).collect();
    for line in &lines {
        assert_eq!(read.iter().filter(|&other| other == line).count(), 400, "{line:?}");
    }
}
