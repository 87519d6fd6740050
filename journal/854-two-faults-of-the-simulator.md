# Two faults of the simulator

Bug: `known` seeds; no fault of the product

| Seed, on 8546195 | Showed | Cause | Fix |
| --- | --- | --- | --- |
| 92005833, and probably 84002015 | A retired relay keeps two closed channels | The drain mined its 440 blocks in 0.8 s, while that relay was still electing a leader. It had read none of them | After each burial the drain waits until every relay has read the tip |
| 92002910, as 49711027 | A refund four blocks late | The only replica was paused 20 ms after it had stored the due block. Outages were noted from the stored height alone | A relay whose leader is paused when the next block comes is out for the block before |

Both seeds pass with these changes. Three scripts tried to stage the first, and each passed without the fix, as its relay had a leader in time. None was kept.
