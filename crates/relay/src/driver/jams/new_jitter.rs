//! A link that comes back from a jam with jitter that it never had.

use super::*;

#[test]
#[should_panic(expected = "an idle link reads as a queue")]
fn jitter_that_begins_with_a_jam_is_soon_no_queue() {
    let mut jams = Jams::default();
    // Each spell has half a minute's looks.
    let mut queues = |is_limited, answer_ms: fn(u64) -> u64, commit_ms| {
        jams.set_limited(is_limited);
        let reads = (0..120).map(answer_ms).map(|ms| [30, ms, ms].map(Duration::from_millis));
        reads
            .filter(|&it| jams.look(it, Duration::from_millis(commit_ms)) != Network::Clear)
            .count()
    };
    assert_eq!(queues(false, |look| 30 + look % 2, 40), 0);
    assert_eq!(queues(false, |look| 800 + look, 800), 120);
    let [_, later] = [(); 2].map(|()| queues(true, |look| 30 + look * 37 % 80, 40));
    assert_eq!(later, 0, "an idle link reads as a queue");
}
