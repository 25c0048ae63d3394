"""Which nodes run which package version."""

from collections import defaultdict
from collections.abc import Mapping

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.bitmaps import Ranges, convert_to_bitmap, convert_to_ranges

VersionGroups = dict[str, dict[str, Ranges]]
"""Node ids by package version and role."""


def group_versions(versions: Mapping[NodeId, str], known: VersionGroups) -> VersionGroups:
    """Return the nodes of both arguments. An empty version is unknown, and is omitted."""
    groups = defaultdict(dict, {version: dict(roles) for version, roles in known.items()})
    bitmaps: defaultdict[tuple[str, str], int] = defaultdict(int)
    for (role, number), version in versions.items():
        if version:
            bitmaps[version, str(role)] |= 1 << number
    for (version, name), bitmap in bitmaps.items():
        roles = groups[version]
        roles[name] = convert_to_ranges(bitmap | convert_to_bitmap(roles.get(name, ())))
    return dict(groups)
