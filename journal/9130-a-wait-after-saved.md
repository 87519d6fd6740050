# A wait after *saved*, and a warning beside "All is well"

With the towers' fsyncs delayed by 2.5 s, testers saw `pay` take 5 to 8 s while `status` gave a pay-to-saved wait of 200 ms.

The 200 ms were true. `pay` printed *saved* after 85 ms, and ended after 7.6 s, as a phone stays on until towers have its record and its page. No figure had that wait,
so with no payee awake nothing named the towers either.

- **Adding it to pay to saved** would have changed what that figure and its targets mean. A trader can hand the goods over at *saved*.
- **Timing the relay's own requests** stops at 3 s, when the relay gives them up, and would have shown 3 s for 7.
- **A third wait,** from each upload until its quorum's answer however late, was built. It counts for slow disks as the other two do.

Reading the code showed a second way to the same wrong answer. A phone with more offers than its hello holds makes them only once it has the height, and their watches began
as they arrived. They now run from the hello. If the phone has had its height directly, the relay has not seen that wait, and does not time the offer.

"All is well" meant only that no problem was listed, and phones that had given up were none. Listing those would have mended one case. Now any warning of the first line is a problem itself if no other is listed.
An idle network, of which nothing is known, is still no problem.
