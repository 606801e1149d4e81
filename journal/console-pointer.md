# Clicks on lists that change

A double click on Acknowledge acknowledged two emergencies, because the second row slid under the pointer. The same
happened to Cancel and Undo, and under the Talking filter a click often selected someone else. Each list rebuilt its own
rows, and banners above the page moved all of it.

| Option | Verdict |
| --- | --- |
| Ignore a double click's second click | Kept, but it misses two slow clicks, and other people's changes |
| Confirm every action | Slows a mute, and people learn to confirm without reading |
| Freeze a list while the pointer is over it | A parked mouse would freeze the board for a shift, and a finger never hovers |
| **Keep positions, not contents, until 2 s after the pointer last moved** | Chosen, in `live_list.js`, for every list |
| **Discard a click whose target has just replaced another** | Chosen, in `pointer.js`, for what the hold cannot cover: touch, an idle pointer, a row that grows, a new emergency |
| **Fixed slots** | Chosen for Talking, where a held list would be wrong within a second |

Banners became a pane of fixed size beside the page, and below it on a phone, so that they move nothing. The pane is mostly
empty; that is the price.

## Measurements

On `quayvox dev --sites 2 --demo` under the Talking filter, a script chose a talker, and clicked that position 0.7 s later. Each
row is one run of 20 clicks.

| Version | Pointer while waiting | That person | Someone else | Nobody |
| --- | --- | --- | --- | --- |
| 0f748c5 | On the row | 7 | 9 | 4 |
| 0f748c5 | Elsewhere | 9 | 7 | 4 |
| Fixed slots | On the row | 20 | 0 | 0 |
| Fixed slots | Elsewhere | 20 | 0 | 0 |

With 400 synthetic talkers among 9,000 users, rendering about 560 tiles took 40 ms per presence update (median, on a
busy machine), against 1.4 ms for the 12 cards of the normal board. Updates come 20 times a second, so tiles now render 5 times a
second, and only those on the screen are laid out. The page then uses 37% of a core, against 9% for the normal board. The two
changes were not measured separately.

## Wrong guesses

- Dismiss first took the position of Acknowledge, so a slow second click would have dismissed the row. It is now elsewhere.
- Acknowledged emergencies had a list of their own at the top, where a few pushed crews at risk out of the pane. All rows are
  now in one list, in order of urgency.
- A crew's row named its most recent faults. In a screenshot under load, eight poor links hid the one member who was offline.
- On a phone, a new Acknowledge button covers a spot that no row has left, so nothing detects a tap that was aimed there. It is
  disabled for its first 0.7 s.
- The page itself recorded when a member went offline. After a reload or a failover, a crew of 15 named three members who had never been online, and
  not the one just lost. The stream's first message now has those times.

## A test that the guard made fail

`test_a_row_with_another_persons_number_needs_confirmation` once left its confirmation open on a busy machine. By the code, "Change anyway"
opens over the button that was just clicked, so the guard discards a click within 1 s if it sampled that button while the request
ran. That is the guard's purpose, so the tests rest the pointer on the button before they click.
