# The talk selection

## Problem

The selected channel lived in memory, and each view repaired it from the previous view. Two faults followed, on real clients:

- After a battery swap, a signaller who had selected the lift talked to dispatch.
- A foreman who was rostered off his gang fell onto the all-call, and stayed there when he came back. With an open
  microphone he was broadcast at once.

Both were routed correctly, so no checker objected.

## Options

| Rule | Result |
| --- | --- |
| Compare two views, and follow a new membership | Depends on which views the headset saw: leave and join looks like a move only if the view between them is skipped |
| The same, by a newer `speak_since` | An unmute renews every right, so the selection can fall to dispatch |
| Never follow a move | Each of 2,000 moves at a shift change needs a key press |
| **An id per right, passed to its successor** | Kept. The channel is a function of the stored selection and the current view alone |

## Passing an id

An id is the version and channel of the first right of its chain, so it needs no counter.

- The first plan let each `move` pass its id. But a roster pairs a user's old and new channels into moves in arbitrary
  order, so replacing a gang and a dispatch channel together could pass the gang's id to dispatch. Only a change's effect
  counts: one ended right, and one new right that has no priority. Anything else selects nothing.
- An ended priority right does not displace an ended crew right of the same change.
- Ids are part of the signed content, and nodes replay old changes from different checkpoints. A change that was committed
  without ids therefore replays without them, and its rights get the id that a snapshot without ids decodes to.

## On the headset

- Views never rewrite the stored selection; that would make it depend on skipped views again. A press does, because it is
  the user's own act, and otherwise a right that was found by its channel would be lost at the next move.
- That still lost a right that was moved before the first press after a rejoin. Its id names the channel on which its chain began, so the selection
  now also resolves to a chain that began on the selected channel after the selection. That too depends on the current view alone.
- A first start stores the first channel without priority. A user whose only right is on a priority channel starts on
  it, unstored, so that a foreman's new headset goes to his gang when he is rostered.
- A belt pack may have only a talk button, and "no selection" would disable it for good. Selecting at the first refused
  press was rejected: the second press of a hurried user would reach dispatch. Three taps within 1.5 s select.
- A read-only or damaged state file may hide a later selection, so a user with several rights then has none.

## The checker

Checking only that the channel was announced would pass the released build, which announced its wrong choice. So the
checker also flags a change that the wearer did not make, if it goes to a priority channel or to a right that the wearer
already had. The simulated wearer used to select before each burst, which hid every such bug; it now trusts the last announcement.
