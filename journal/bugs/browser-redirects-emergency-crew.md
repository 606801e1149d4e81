# A dispatcher's browser sent an emergency to the wrong crew

**Found by** an independent test of the console.

**Symptom.** After one Talk here on a gang's channel, that gang got neither siren nor voice for its member's emergency, and a larger channel got both.

**Cause.** The crew is the smallest channel, preferring one on which no dispatcher speaks. A browser counted as a member and as a dispatcher, and it keeps each speak right.

**Fix.** Browsers count for neither that choice nor the limit of 64 members.

**Cost and limits.** A shared channel whose dispatcher uses only a browser is chosen if it is smaller than the sender's gang.

**Tests.** `browsers_do_not_change_which_channel_is_a_crew`.
