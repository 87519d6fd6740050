# What the second fixes cost the storm

0.9.0 and d7a233ef took turns on an idle machine, three times each, with `scenario squeezed --seed 110117` and `tools/measure/squeeze.py`. Each played its own phones, and every audit was clean.

| ms | 0.9.0 | d7a233ef |
| --- | --- | --- |
| Wake to paid, median | 1,308; 1,314; 1,307 | 1,410; 1,404; 1,400 |
| Wake to paid, p99 | 1,947; 2,066; 1,935 | 2,156; 2,085; 2,144 |
| Wake to paid, longest | 3,507; 3,506; 3,492 | 8,217; 5,654; 6,139 |
| Pay to saved, p99 | 1,660; 1,669; 1,654 | 1,082; 1,073; 1,070 |
| Servers' CPU for a payment | 3.26; 3.35; 3.32 | 3.70; 3.53; 3.58 |

The p99 of *saved* is 35% shorter. **Wake to paid is slower:** by about 100 ms at the median, and by 10% at the p99. Servers take 8% more CPU.
The docket's visit to towers is the likely cause, as the median at full size was 1,313 ms just before it. No run isolated that, and the longer worst waits were not traced.

## In calm, beside 592f786

The seed was 110118. That commit ignores sites, so one site is the fair pair. The last column is the script as it is written.

| ms | 592f786, one site | d7a233ef, one site | d7a233ef, three sites |
| --- | --- | --- | --- |
| Wake to paid, median | 1,550; 1,560; 1,561 | 1,038; 1,038; 1,072 | 1,359; 1,363; 1,371 |
| Wake to paid, p99 | 1,587; 1,594; 1,592 | 1,352; 1,348; 1,354 | 1,534; 1,532; 1,541 |
| Pay to saved, median | 1,536; 1,547; 1,547 | 636; 636; 638 | 696; 696; 697 |
| Pay to saved, p99 | 1,569; 1,576; 1,572 | 1,093; 1,081; 1,090 | 1,210; 1,220; 1,225 |
