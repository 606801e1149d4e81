"""The routes at each version, rebuilt from acknowledgements and the audit log."""

from dataclasses import dataclass, replace

from .history import History, Json


@dataclass(frozen=True)
class User:
    channels: frozenset[str] = frozenset()
    is_muted: bool = False
    is_revoked: bool = False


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
