# Employee numbers and shared names

## Problem

Among 9,000 people some share a name. Operations, the audit log, undo, schedules, the console and alarms all refer to a user by name.

## Options

| Option | Result |
| --- | --- |
| Refer to users by id everywhere | Changes the released operations, and a batch could no longer create and use a user |
| Keep equal names, and add a reference field to each answer | Each client that sends back `name` would fail for exactly these people, and an alarm for "Jan Berg" would not say which |
| Keep names unique: store `Jan Berg (1001)` while the name is shared | Chosen. Clients need no change |

The cost is a rename that no operation names: the first Jan Berg gets his suffix when the second is added, and loses it when he is alone again. So the qualified
form always resolves, and undo and the audit log's name history use it. The undo property test covers swaps of names and numbers.

Both people need a number. Otherwise the plain name would have to mean the one without, which is a guess.

At first a name won over an equal number, so `mute 77` could silently hit the wrong person, and `user remove 1001` a device. Choosing by operation does not help, because removal
and revocation take both. Such a name, label or number is now refused.

## Rosters

A spreadsheet drops leading zeros and may add digit groups or `.00`, so numbers are compared without them. Therefore `007` and `7` cannot be two people.

A column named `No.` or `Nr.` usually counts rows, and stays ignored. One named `Number` may do so too, and would then move the wrong people. So a row whose
name belongs to someone other than its number's owner is an error. An unknown name with a known number is accepted, as after a marriage.

Existing rosters may already have a number column that was ignored. A person without a number is therefore still found by name, and gets the number only with `--create-users`.

Of 141 generated variants of three rosters (separators, encodings, number formats), none was misread. They showed that `-` and `n/a` were taken for numbers, with which
`--create-users` would have added a namesake; a number now needs a digit, and a cell without one counts as empty. `1.23E+11` stays an error, because its last digits are lost.
