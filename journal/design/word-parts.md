# Substrings, and plain words among IDs

## Substrings

`*NullPointer*` read 2.8 of 6.9 GB, since a random ID of 14 letters could contain it.

| Option | Verdict |
| --- | --- |
| A vocabulary of all variable words | Not built: it is as large as the IDs themselves |
| Trigrams of all words | Not built: random IDs put nearly every trigram in every block |
| Runs of 7 letters whose pairs are all among 360 common ones | Built. 94% of long words have one, and 7% of random IDs of 14 characters |

The query now reads 0.2 MB, and the index grew by 0.02 points. At first the runs shared the budget of the words and displaced them, so that a regex
read 505 MB. They have their own 0.4%.

## IDs without a digit

Random IDs without a digit were constants, and gave wide events 11,000 shapes per segment. As variables they give 7,000. Masking every rare word
instead made `deadlock` read 86 MB, so only words that look like IDs are masked.

Where the directory is over its budget, IDs of 8 characters are left out, and a search for any word of 8 letters then read their events: 350 of 1,300 MB
of the generator's `realistic` variant for an absent word. Three changes together brought that to 0 at the same size:

| Change | MB read |
| --- | --- |
| Words without a digit are classes of their own | 350 |
| A set of words records whether it has one that is neither hex nor has a digit, since the tails of UUIDs counted as words without a digit | 186 |
| Those classes are left out last | 0 |
