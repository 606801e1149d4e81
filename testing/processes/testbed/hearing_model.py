"""Who hears whom according to docs/headset.md and docs/development/client.md, and a seeded sequence
of operations on that."""

import copy
import itertools
from dataclasses import dataclass, field, replace

CALL = "private call"
EMERGENCY = "emergency of "
CHANNELS = ["Crane", "Gate", "Yard"]
DISPATCHER = "Dora"
# A personal headset has the name of its user. The other users sign in on pooled devices.
PERSONAL_SITES = {DISPATCHER: "north", "Anna": "north", "Eva": "south", "Finn": "south"}
POOLED_USERS = ["Ben", "Cara", "Gus"]
USERS = [*PERSONAL_SITES, *POOLED_USERS]
DEVICES = ["A1", "A2"]
# It is on no roster or staff list, keeps its name, calls no one, and gets no emergency.
GUEST = "Hal (guest)"


def get_initial_name(name):
    """A rename appends `-SUFFIX` to the initial name, which identifies the user or channel."""
    return name.split("-")[0]


@dataclass
class Routes:
    """The part of the state that a restore replaces."""

    names: dict = field(default_factory=lambda: {name: name for name in [*USERS, GUEST, *CHANNELS]})
    # None for a user with no channel.
    channels: dict = field(
        default_factory=lambda: dict(zip([*USERS, GUEST], CHANNELS * 3, strict=False))
    )
    muted_users: set = field(default_factory=set)
    patched_channels: set = field(default_factory=set)
    numbers: dict = field(default_factory=lambda: {user: n for n, user in enumerate(USERS, 1)})


@dataclass
class Model:
    routes: Routes = field(default_factory=Routes)
    # The user of each headset that has one.
    holders: dict = field(default_factory=lambda: {user: user for user in [*PERSONAL_SITES, GUEST]})
    call_parties: tuple = ()
    # The users whose talk button is on the call, and on the emergency.
    call_talkers: tuple = ()
    emergency_talkers: tuple = ()
    emergency_sender: str | None = None

    def find_headset(self, user):
        return next((name for name, holder in self.holders.items() if holder == user), None)

    def find_call_peer(self, user):
        peers = dict(zip(self.call_parties, reversed(self.call_parties), strict=True))
        return peers.get(user)

    def list_linked_channels(self, user):
        channel, patched_channels = self.routes.channels[user], self.routes.patched_channels
        return patched_channels if channel in patched_channels else {channel} - {None}

    def has_alert(self, user):
        sender, channels = self.emergency_sender, self.routes.channels
        return (
            bool(sender)
            and user != GUEST
            and (user == DISPATCHER or channels[user] == channels[sender])
        )

    def get_talk_target(self, user):
        if user in self.emergency_talkers:
            return EMERGENCY + self.routes.names[self.emergency_sender]
        channel = self.routes.names.get(self.routes.channels[user])
        return CALL if user in self.call_talkers else channel

    def list_speech(self):
        """Returns each (listening headset, talker's name, kind) while all talk buttons are down."""
        speech = set()
        for talker in set(self.holders.values()) - self.routes.muted_users:
            for headset, listener in self.holders.items():
                if talker in self.emergency_talkers:
                    kind, is_heard = EMERGENCY, self.has_alert(listener)
                elif talker in self.call_talkers:
                    kind, is_heard = CALL, listener in self.call_parties
                else:
                    channels = self.list_linked_channels(talker)
                    kind, is_heard = "channel", self.routes.channels[listener] in channels
                if is_heard and listener != talker:
                    speech.add((headset, self.routes.names[talker], kind))
        return speech

    def describe_headset(self, headset):
        """Returns the expected summary of the headset's `status`, or None if it is signed out."""
        if not (user := self.holders.get(headset)):
            return None
        names = self.routes.names
        return {
            "user": names[user],
            "muted": user in self.routes.muted_users,
            "channels": sorted(names[channel] for channel in self.list_linked_channels(user)),
            "target": self.get_talk_target(user),
            "call": names.get(self.find_call_peer(user)),
            "emergencies": [self.emergency_sender] if self.has_alert(user) else [],
        }

    def describe_users(self):
        """Returns the expected channels, mute state and device of each user in `ctl user list`."""
        return {
            self.routes.names[user]: (
                [self.routes.names[name] for name in [self.routes.channels[user]] if name],
                user in self.routes.muted_users,
                self.find_headset(user) if user in POOLED_USERS else None,
            )
            for user in [*USERS, GUEST]
        }


def list_permitted_speech(*models):
    """Returns the speech, by initial name, that may play while headsets are at any of `models`."""
    speech = set()
    for model in models:
        # The listener's version decides the routes, but the talker decides the button's target.
        for talker_model in models:
            speech |= replace(model, call_talkers=talker_model.call_talkers).list_speech()
        if model.emergency_sender:
            # The sender's microphone opens with no button.
            speech |= replace(model, emergency_talkers=(model.emergency_sender,)).list_speech()
    return {(headset, get_initial_name(talker), kind) for headset, talker, kind in speech}


@dataclass
class Operation:
    # The headset that takes the command, or None for `ctl`.
    headset: str | None
    arguments: list
    # The text of each file that `arguments` name.
    files: dict = field(default_factory=dict)


class Workload:
    """Each `generate_` method updates `model` before it yields the operation with that effect."""

    def __init__(self, random):
        self.random, self.model, self.backup, self.rename_count = random, Model(), Routes(), 0
        self.new_numbers = itertools.count(len(USERS) + 1)
        self.emergency_senders = []

    def generate_round(self):
        """Yields each kind of operation. Calls and patches stay up during the later ones."""
        generators = [self.generate_sign_in, self.generate_call, self.generate_rename] * 2
        generators += [self.generate_sign_out, self.generate_call, self.generate_patch]
        generators += [self.generate_move, self.generate_mute, self.generate_emergency]
        generators += [self.generate_assignment, self.generate_backup, self.generate_restore]
        generators += [
            self.generate_shift_change,
            self.generate_leaver,
            self.generate_dispatch_call,
        ]
        self.random.shuffle(generators)
        for generate in [self.generate_sign_in, *generators]:
            yield from generate()

    def end_call(self):
        self.model.call_parties = self.model.call_talkers = ()

    def remove_holder(self, device):
        if self.model.holders.pop(device, None) in self.model.call_parties:
            self.end_call()

    def change_holder(self):
        """Returns the device and its new holder."""
        device, holders = self.random.choice(DEVICES), self.model.holders
        user = self.random.choice([user for user in POOLED_USERS if user != holders.get(device)])
        self.remove_holder(self.model.find_headset(user))
        self.remove_holder(device)
        holders[device] = user
        return device, user

    def generate_sign_in(self):
        device, user = self.change_holder()
        yield Operation(device, ["sign-in", user])

    def generate_assignment(self):
        device, user = self.change_holder()
        yield Operation(None, ["device", "assign", device, self.model.routes.names[user]])

    def generate_sign_out(self):
        if devices := [device for device in DEVICES if device in self.model.holders]:
            self.remove_holder(device := self.random.choice(devices))
            yield Operation(device, ["sign-out"])

    def list_unmuted_users(self):
        return sorted(set(self.model.holders.values()) - self.model.routes.muted_users)

    def generate_call(self):
        """Starts, answers or ends the call, whichever is next."""
        model = self.model
        if not model.call_parties:
            caller, callee = self.random.sample(self.list_unmuted_users(), 2)
            if caller == GUEST:
                caller, callee = callee, caller
            model.call_parties, model.call_talkers = (caller, callee), (caller,)
            yield Operation(model.find_headset(caller), ["call", model.routes.names[callee]])
        elif model.call_talkers != model.call_parties:
            model.call_talkers = model.call_parties
            yield Operation(model.find_headset(model.call_parties[1]), ["answer"])
        else:
            yield from self.generate_hang_up()

    def generate_dispatch_call(self):
        """The only dispatcher is at north, as are the callers."""
        model = self.model
        if model.call_parties:
            yield from self.generate_hang_up()
        if DISPATCHER in model.routes.muted_users:
            yield from self.generate_mute()
        if users := [user for user in self.list_unmuted_users() if user in ["Anna", *POOLED_USERS]]:
            caller = self.random.choice(users)
            model.call_parties, model.call_talkers = (caller, DISPATCHER), (caller,)
            yield Operation(model.find_headset(caller), ["call-dispatch"])

    def generate_hang_up(self):
        headset = self.model.find_headset(self.random.choice(self.model.call_parties))
        self.end_call()
        yield Operation(headset, ["hang-up"])

    def generate_rename(self):
        kind, candidates = [("user", USERS), ("channel", CHANNELS)][self.rename_count % 2]
        initial_name, names = self.random.choice(candidates), self.model.routes.names
        self.rename_count += 1
        old_name, names[initial_name] = names[initial_name], f"{initial_name}-{self.rename_count}"
        yield Operation(None, [kind, "update", old_name, "--name", names[initial_name]])

    def generate_patch(self):
        routes, channels = self.model.routes, self.random.sample(CHANNELS, 2)
        names = [routes.names[channel] for channel in channels]
        if channels[0] in routes.patched_channels:
            remaining_channels = routes.patched_channels - {channels[0]}
            routes.patched_channels = remaining_channels if len(remaining_channels) > 1 else set()
            yield Operation(None, ["patch", "remove", names[0]])
        else:
            # With three channels, any two patches overlap and merge.
            routes.patched_channels |= set(channels)
            yield Operation(None, ["patch", "add", *names])

    def generate_move(self):
        routes, user = self.model.routes, self.random.choice(sorted(self.model.holders.values()))
        source, names = routes.channels[user], routes.names
        target = routes.channels[user] = self.random.choice(sorted(set(CHANNELS) - {source}))
        yield Operation(None, ["move", names[user], "--from", names[source], "--to", names[target]])

    def generate_mute(self):
        routes = self.model.routes
        if routes.muted_users:
            yield Operation(None, ["unmute", routes.names[routes.muted_users.pop()]])
        else:
            # A call with a muted party could end by its silence timeout, which is not modelled.
            users = sorted(set(self.model.holders.values()) - set(self.model.call_parties))
            routes.muted_users.add(user := self.random.choice(users))
            yield Operation(None, ["mute", routes.names[user]])

    def generate_backup(self):
        self.backup = copy.deepcopy(self.model.routes)
        yield Operation(None, ["backup"])

    def generate_restore(self):
        if self.model.routes == self.backup:
            yield from self.generate_patch()
            yield from self.generate_move()
        # A call with a muted party could end by its silence timeout, which is not modelled.
        if self.backup.muted_users & set(self.model.call_parties):
            yield from self.generate_hang_up()
        numbers = self.model.routes.numbers
        hired_users = [user for user in USERS if numbers[user] != self.backup.numbers[user]]
        for user in hired_users:
            self.remove_holder(self.model.find_headset(user))
        self.model.routes = copy.deepcopy(self.backup)
        yield Operation(None, ["restore", "port.backup"])
        if hired_users:
            # Their predecessors have returned with no badge.
            yield self.build_sync()

    def build_roster(self, users, *options):
        routes = self.model.routes
        rows = [f"{routes.numbers[user]};{routes.names[routes.channels[user]]}" for user in users]
        text = "\n".join(["Number;Channel", *rows, ""])
        return Operation(None, ["roster", "apply", "roster.csv", *options], {"roster.csv": text})

    def build_sync(self):
        names, numbers = self.model.routes.names, self.model.routes.numbers
        rows = [f"{numbers[user]};{names[user]};{user * (user in POOLED_USERS)}" for user in USERS]
        text = "\n".join(["Employee ID;Name;Badge", *rows, ""])
        return Operation(None, ["user", "sync", "staff.csv"], {"staff.csv": text})

    def generate_shift_change(self):
        """One user replaces the crew of another channel, which then gets a roster of its own."""
        channels = self.model.routes.channels
        user = self.random.choice(sorted(set(self.model.holders.values()) - {GUEST}))
        target = self.random.choice(sorted(set(CHANNELS) - {channels[user]}))
        previous_shift = [other for other in USERS if channels[other] == target]
        channels.update({**dict.fromkeys(previous_shift), user: target})
        yield self.build_roster([user], "--replace")
        if previous_shift:
            channels.update({other: self.random.choice(CHANNELS) for other in previous_shift})
            yield self.build_roster(previous_shift)

    def generate_leaver(self):
        """One sync renames someone, and replaces a pooled user by a new hire with the same name and
        badge. The leaver holds a device, if anyone does."""
        model, routes = self.model, self.model.routes
        # A sync holds a sender back for 60 s after the acknowledgement: less than two rounds.
        users = [user for user in POOLED_USERS if user not in self.emergency_senders[-2:]]
        holders = [user for user in users if model.find_headset(user)]
        user, renamed = self.random.choice(holders or users), self.random.choice(USERS)
        self.remove_holder(model.find_headset(user))
        routes.muted_users.discard(user)
        routes.numbers[user], routes.channels[user] = next(self.new_numbers), None
        routes.names[renamed] = f"{renamed}-hr{routes.numbers[user]}"
        yield self.build_sync()
        routes.channels[user] = self.random.choice(CHANNELS)
        yield self.build_roster([user])

    def generate_emergency(self):
        model = self.model
        users = [user for user in self.list_unmuted_users() if user in ["Anna", *POOLED_USERS]]
        if not users or DISPATCHER in model.routes.muted_users:
            yield from self.generate_mute()
        sender = self.random.choice(users or ["Anna"])
        headset = model.find_headset(sender)
        if {sender, DISPATCHER} & set(model.call_parties):
            yield from self.generate_hang_up()
        model.emergency_sender = sender
        self.emergency_senders.append(sender)
        yield Operation(headset, ["emergency"])
        for user in (DISPATCHER, sender):
            model.emergency_talkers += (user,)
            yield Operation(model.find_headset(user), ["answer-emergency"])
        yield from self.random.choice([self.generate_patch, self.generate_rename])()
        for user in (DISPATCHER, sender):
            model.emergency_talkers = model.emergency_talkers[1:]
            yield Operation(model.find_headset(user), ["hang-up", "emergency"])
        model.emergency_sender = None
        yield Operation(DISPATCHER, ["acknowledge-emergency", model.routes.names[sender]])
