# Letters for a narrow link

At 2 s and 8 kbit/s none of 30 payments came. The greeting was one record of many seconds, so the link looked dead, and a
greeting with a large backlog could never end.

A payment costs about 330 bytes, so a third of a second there. The relay cannot know the link at the hello.

| option | verdict |
| --- | --- |
| The hello gives the last link's width | Wrong when the phone has moved, and what is sent cannot be taken back |
| The relay measures the answer to its greeting | It cannot tell delay from width, so a far, wide link would crawl |
| The phone releases only a few at first | Drafts made releases rare |
| 12 letters, then 36, then what the phone has timed | Chosen |

The greeting has since grown to 20. With 12, all 30 came in 25 to 27 s. Of 150, the first 12 came in 18.6 s, 36 in 30 s and 120 in 66 s.

The price is paid by a large backlog on a wide link that has not just proved itself: 1,375 payments at 400 ms take eight round
trips, as in 0.3.0, where drafts alone had made it seven. With at most 1,000 shown it was ten. A till keeps what it has earned over a nap of a minute, and then takes five.
