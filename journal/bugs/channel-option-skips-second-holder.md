# `--channel` applied only to a pooled device's first holder

**Found by** an independent test of the clients. The second holder talked to her first channel, and a battery swap then moved her
to the option's.

**Cause.** The client forgot the option after its first use, while each sign-in resets the selection.

**Fix.** A change of the holder suspends the selection again, and the client then selects the option's channel.

**Cost.** As for the first holder, one with no speak right on that channel starts with none selected, and hears `no_talk_channel`.

**Test.** `testing/processes/cases/pooled_devices/channel-option-skips-second-holder.py`.
