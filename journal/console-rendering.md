# Rendering the board

The board holds 9,000 users in 600 channels. It must be usable within 1 s, and answer a search within
50 ms. The page keeps all routes in memory (a 327 kB snapshot, then increments), so a search needs no
request. The question was how much to render.

## Options

Chromium without a GPU, 1440 x 900, no voice load; 2,500 users in 596 channels and 6,500 in none. The
variants ran alternately, three page loads and 81 keystrokes each. `CARD_PAGE_SIZE` in
`pages/board.js` is the number of cards rendered at a time; more follow as the page scrolls.

| Variant | Board usable, median / slowest (ms) | Search, median / slowest (ms) |
| --- | --- | --- |
| All cards | 673 / 724 | 17 / 350 |
| 24 cards | 316 / 328 | 6 / 43 |
| 24 cards, `content-visibility: auto` | 303 / 323 | 5 / 27 |
| 24 cards, cached member order | 326 / 346 | 5 / 26 |
| **12 cards** | 276 / 378 | 7 / 18 |
| 12 cards, cached member order | 274 / 301 | 7 / 20 |

We chose 12 cards, which fill that screen. Caching the order adds nothing to it, and would need
invalidation. The slowest keystroke is noisy: later runs with 12 cards, and 15 users on each, reached
39 ms.

## Sorting a large card

The benchmark's names, `user-1` onwards, arrive already sorted, which hid the cost of sorting a card.
With random Danish names, all in one card, selecting the eight shown members beats sorting all of them.
Three alternating page loads on 4 cores:

| Users | Variant | Search, median (ms) | Slowest (ms) |
| --- | --- | --- | --- |
| 9,000 | Sort | 11 to 13 | 45 to 50 |
| 9,000 | **Select** | 8 to 10 | 10 to 22 |
| 90,000 | Sort | 90 to 107 | 520 to 572 |
| 90,000 | **Select** | 29 to 31 | 45 to 55 |

## What use in a browser changed

- A talker beyond a card's first eight members got an extra row, which moved every later row under the
  pointer. Such talkers are now named on the card's last line.
- Enter after searching for "Crane 1" would also select Crane 10. An exact name now excludes partial
  matches.
- People at an unreachable site looked offline on a page marked "Live". It now says "Partly live".
- Moves that a schedule held back were visible only on the roster page. Every page now has a banner.
- A poor link in one of 600 channels was invisible. Each state now has a count above the cards.
- The channel picker first accepted a unique partial name, so "Crane 2" could mean Crane 20.

## What failed

- `shift-change` on 12 cores, beside compilers on the other 20, was invalid with 50 board streams and
  with none (86% late timers), so those runs say nothing about the consoles' cost.
- A real headset could not join the load test's own cluster, whose WAN proxy dropped unknown sources, so
  the talker's latency was first measured with no WAN delay. The proxy now admits such clients.
- A roster that moves 90,000 users is acknowledged in 2 to 3 s. In two of four finished runs, one
  application exceeded the request timeout and was reported as unknown. It has not recurred
  since the changes in `roster-conflicts.md`.

## Fifty consoles on a contended host

Two series seemed to show that consoles cost voice: 97.80, 99.99, 99.57, 99.73, 99.97 and 99.89% on time with them, against
99.78, 99.62, 99.85, 99.51, 99.996 and 99.999% without. Six of these twelve runs were invalid for late timers. On a quiet
host, all twelve runs were valid and within 99.998 to 99.999%, with or without consoles.
