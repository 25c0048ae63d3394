"""The signed setting that lists the servers, and so updates every node's `cluster.toml`. No I/O.

See journal/decisions/operations/membership.md.
"""

from typing import Any, Self

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, Endpoint, Machine, NodeId, Role

LISTENING_ROLES = Role.COORDINATOR, Role.HOLDER, Role.GATEWAY, Role.AGGREGATOR


class ServerLists(Struct, frozen=True, kw_only=True):
    endpoints: dict[Role, tuple[Endpoint, ...]]
    former_endpoints: dict[str, tuple[Endpoint, ...]] = {}
    """By node name, where it was before each of its moves."""
    solvers: tuple[Machine, ...]
    solvers_per_coordinator: int | UnsetType = UNSET
    """Set with `solvers`, whose ids depend on it."""
    initial_aggregator_count: int
    removed_servers: tuple[str, ...]

    @classmethod
    def from_configuration(cls, configuration: Configuration, previous: Self | None) -> Self:
        former = dict(previous.former_endpoints) if previous else {}
        for role, endpoints in previous.endpoints.items() if previous else ():
            pairs = zip(endpoints, configuration.get_endpoints(role), strict=False)
            for number, (old, new) in enumerate(pairs):
                name = str(NodeId(role, number))
                if old != new and old not in former.get(name, ()):
                    former[name] = *former.get(name, ()), old
        solver_count = configuration.count_solvers_per_coordinator()
        return cls(
            endpoints={role: configuration.get_endpoints(role) for role in LISTENING_ROLES},
            former_endpoints=former,
            solvers=configuration.solvers or (),
            solvers_per_coordinator=solver_count if configuration.solvers else UNSET,
            initial_aggregator_count=configuration.count_initial_aggregators(),
            removed_servers=configuration.removed_servers or (),
        )

    def is_based_on(self, older: Self) -> bool:
        """Return whether these lists have every addition, move and removal that `older` has."""
        return self.merge_older(older) == self and all(
            endpoint == self.endpoints[role][number]
            or endpoint in self.former_endpoints.get(str(NodeId(role, number)), ())
            for role, endpoints in older.endpoints.items()
            for number, endpoint in enumerate(endpoints)
        )

    def merge_older(self, older: Self) -> Self:
        """Return these lists with the changes that only `older` has. These win a conflict."""
        former = dict(self.former_endpoints)
        for name, endpoints in older.former_endpoints.items():
            former[name] = tuple(dict.fromkeys((*former.get(name, ()), *endpoints)))
        merged = dict(self.endpoints)
        for role, endpoints in older.endpoints.items():
            own = [*merged.get(role, ()), *endpoints[len(merged.get(role, ())) :]]
            for number, endpoint in enumerate(endpoints):
                name = str(NodeId(role, number))
                has_moved = own[number] in older.former_endpoints.get(name, ())
                if has_moved and endpoint not in self.former_endpoints.get(name, ()):
                    own[number] = endpoint
            merged[role] = tuple(own)
        return replace(
            self,
            endpoints=merged,
            former_endpoints=former,
            solvers=self.solvers + older.solvers[len(self.solvers) :],
            solvers_per_coordinator=(self if self.solvers else older).solvers_per_coordinator,
            removed_servers=tuple(dict.fromkeys((*self.removed_servers, *older.removed_servers))),
        )

    def update_configuration(self, configuration: Configuration) -> Configuration:
        """Return `configuration` with the servers that it lacks, and without former endpoints.

        Any other endpoint stays, because it may lead to the same server through NAT or a proxy.
        """
        lists: dict[str, Any] = {}
        for role, signed in self.endpoints.items():
            local = configuration.get_endpoints(role)
            endpoints = [*local, *signed[len(local) :]]
            for number, endpoint in enumerate(signed):
                if endpoints[number] in self.former_endpoints.get(str(NodeId(role, number)), ()):
                    endpoints[number] = endpoint
            lists[f"{role}s"] = tuple(endpoints)
        removed = dict.fromkeys((*self.removed_servers, *(configuration.removed_servers or ())))
        if self.solvers:
            lists["solvers"] = self.solvers + (configuration.solvers or ())[len(self.solvers) :]
            lists["solvers_per_coordinator"] = self.solvers_per_coordinator
        return replace(
            configuration,
            **lists,
            initial_aggregator_count=self.initial_aggregator_count,
            removed_servers=tuple(removed) or UNSET,
        )
