"""The routes at each version, rebuilt from acknowledgements and the audit log."""

from dataclasses import dataclass, field, replace

from .history import PRIORITY_CHANNEL, History, Json

# The version and the channel at which a speak right was created.
RightId = tuple[int, str]


@dataclass(frozen=True)
class User:
    channels: frozenset[str] = frozenset()
    is_muted: bool = False
    is_revoked: bool = False
    right_ids: dict[str, RightId] = field(default_factory=dict)
    ended_right_id: RightId | None = None

    def resolve_selection(self, right_id: RightId | None, channel: str) -> str:
        """Return the channel that has `right_id`, else `channel` if the user has it, else ""."""
        matches = (name for name, other_id in self.right_ids.items() if other_id == right_id)
        return next(matches, channel if channel in self.channels else "")


Routes = dict[str, User]


def apply_operation(routes: Routes, operation: Json) -> None:
    kind, name = operation["op"], operation.get("user", "")
    if kind == "add_user":
        routes[operation["name"]] = User()
    elif kind in ("mute", "unmute"):
        routes[name] = replace(routes[name], is_muted=kind == "mute")
    elif kind == "revoke_headset":
        routes[name] = replace(routes[name], is_revoked=True)
    elif kind in ("join", "leave", "move"):
        channels = routes[name].channels - {operation.get("from") or operation["channel"]}
        if kind != "leave":
            channels |= {operation.get("to") or operation["channel"]}
        routes[name] = replace(routes[name], channels=channels)


def update_right_ids(user: User, version: int) -> User:
    """The last ended right passes its id to its single successor, unless that has priority."""
    ended, gained = user.right_ids.keys() - user.channels, user.channels - user.right_ids.keys()
    if not (ended or gained):
        return user
    right_ids = {name: user.right_ids.get(name, (version, name)) for name in user.channels}
    ended_id = user.ended_right_id
    if ended:
        ended_id = user.right_ids[min(ended)] if len(ended) == 1 else None
    if successors := gained - {PRIORITY_CHANNEL}:
        if ended_id and len(successors) == 1:
            right_ids[min(successors)] = ended_id
        ended_id = None
    return replace(user, right_ids=right_ids, ended_right_id=ended_id)


def build_routes(history: History) -> dict[int, Routes]:
    """The audit log supplies only the versions for which no client has an acknowledgement."""
    changes = {
        record["version"]: record["operations"] for record in reversed(history.audit_records)
    }
    changes |= {write.version: write.operations for write in history.writes if write.version}
    routes: Routes = {}
    routes_by_version = {}
    for version, operations in sorted(changes.items()):
        for operation in operations:
            apply_operation(routes, operation)
        for name in routes.keys() & {operation.get("user") for operation in operations}:
            routes[name] = update_right_ids(routes[name], version)
        routes_by_version[version] = dict(routes)
    return routes_by_version


def is_routed(routes: Routes, talker_name: str, listener_name: str) -> bool:
    talker, listener = routes.get(talker_name, User()), routes.get(listener_name, User())
    is_blocked = talker.is_muted or talker.is_revoked or listener.is_revoked
    return not is_blocked and bool(talker.channels & listener.channels)


def is_always_audible(routes: Routes, talker_name: str, listener_name: str) -> bool:
    """Return whether the listener hears the talker on whichever channel the talker selects."""
    return (
        is_routed(routes, talker_name, listener_name)
        and routes[talker_name].channels <= routes[listener_name].channels
    )
