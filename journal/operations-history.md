# 90 days of quality and usage

## Problem

A buyer's trial could not review a week: the on-time history had 12 hours, access points were bare BSSIDs that a restart forgot, and nothing counted talk time or peaks.
"Berth 3 has been bad on night shifts since Tuesday" should take one page to see.

## Storage

| Option | Assessment |
| --- | --- |
| Keep the 10 s buckets for longer | 777,600 buckets for each subject, all in memory. The question needs hours. |
| Replicate it through Raft | Needs a majority, and outages are when it matters. It would also grow every checkpoint and backup. |
| Leave it to Prometheus | A label for each BSSID and channel, and the dispatcher's console could not show it. |
| **One gzipped protobuf file for each hour, on each control node** | Chosen. Only the current hour is in memory. |

Every control node hears every relay, so each has the whole record while it runs. A node's copy of an hour has a *coverage*: the seconds that it ran, plus those in which it
heard each relay. Nodes copy finished hours of greater coverage. That one rule fills the gap of a restart, fills a new node, and corrects a cut-off node that counted
every other site as an outage.

Files are deleted by count and size, never by age, so a clock that jumps ahead deletes nothing. Rows are keyed by name, because another cluster's backup reassigns ids.
Access points are keyed by BSSID and named at query time, so names that are imported on Friday apply to Tuesday.

The 12-hour files are unchanged, and still serve windows of up to 12 hours.

## The time of a report

A report reads its hours twice: for the totals that choose its rows, and for those rows' samples. Keeping samples for all rows would take about 250 MB at ten times the
port. These are single runs of `measure_full_history`, in the dev profile, on one core of a busy machine:

| Access points, channels | Stored | 7 days | 90 days | With the second pass skipping unlisted access points |
| --- | --- | --- | --- | --- |
| 300, 600 | 22 MB | 0.27 s | 3.1 s | 0.19 s, 2.5 s |
| 3,000, 6,000 | 214 MB | 2.7 s | 32 s | 2.0 s, 25 s |

The time is linear in the rows. Daily totals would remove most of the first pass, if a larger port needs that.

## Counting outages

Nobody reports speech that is lost in an outage, so the worst hour looked like the best. A site's share is multiplied by its share of time in service. That assumes
even talk, which errs both ways; counting talkers' frames instead fails, because the talkers are in the same outage.

An access point that dies sends no bad reports either. Its headsets go silent, so silence is charged to a headset's last access point. Charging all silence would
blame the access point at the charging rack for each pulled battery, so only the time of headsets that return within 10 minutes counts. The cost: an access point
that is dead for longer shows as dropouts and an empty strip, and not as lost time.

## Talk time and headroom

Talk time is sampled once a second from presence, which is unbiased for bursts of any length. A relay's headroom was first going to be its workers' busy time.
That is not linear in the load, because a busier worker batches more, so it uses the listener capacity that the relay already reports, with measured overload as 0.

## A person's timeline

It is the union of the timelines of the person's channels, filtered by user id, and so inherits their handling of holes, patches and lagging relays. Route changes come
from comparing the person's routes across versions, and not from operations, so a channel's removal or a restore appears too. One recorder query for all channels would be
faster, but needs a second implementation of that handling.
