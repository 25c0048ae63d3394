"""The JSON objects of the HTTP API, shared by the gateway and its clients.

Frame ranges are half-open, receiver id ranges are inclusive, and times are RFC 3339 in UTC. Later
versions may add fields, so decoders ignore unknown ones.
"""

from spectrum_watch.api.access import (
    TOKEN_ROLES,
    SettingChange,
    SettingReport,
    TokenEntry,
    TokenRole,
    TokenTable,
    read_file_entries,
)
from spectrum_watch.api.analysis import (
    Activity,
    ChannelOccupancy,
    Emission,
    EmissionPage,
    Occupancy,
    OccupancyReport,
    PeriodOccupancy,
    Verdict,
    Waterfall,
)
from spectrum_watch.api.common import (
    CHANGE_ID_HEADER,
    CHANGE_SUBMITTED_HEADER,
    CLUSTER_ID_HEADER,
    FROM_FRAME_HEADER,
    MAX_LIST_SIZE,
    ErrorBody,
    ExportFormat,
)
from spectrum_watch.api.enforcement import (
    ACTION_STATES,
    Alert,
    AlertPage,
    Incident,
    IncidentAction,
    IncidentActionName,
    IncidentPage,
    IncidentSettings,
    IncidentSort,
    IncidentState,
    SavedIncidentAction,
)
from spectrum_watch.api.licences import (
    Licence,
    LicenceList,
    LicenceLoad,
    LicenceRefusal,
    RegisterChoices,
    RegisterLayout,
    RegisterTerm,
    SavedChoice,
    TermKind,
)
from spectrum_watch.api.maps import (
    REASON_NAMES,
    STATUS_NAMES,
    Checkpoint,
    CheckpointPage,
    CheckpointSignature,
    ExclusionReason,
    MapPage,
    MapStatus,
    OccupancyMap,
    RecoveredMap,
    RecoveredMapPage,
    count_ids,
    expand_record,
    get_method_name,
)
from spectrum_watch.api.operations import (
    ChangeList,
    ClusterStatus,
    CoordinatorReport,
    DiscardRefusal,
    Fleet,
    HolderReport,
    LatencyReport,
    MeasurementFate,
    MeasurementSpan,
    QuietLevelChange,
    ReceiverHistory,
    ReceiverReport,
    ReceiverState,
    RegionAssignment,
    RegionCoverage,
    RegionHistory,
    RosterActionName,
    RosterChange,
    SavedChange,
)
from spectrum_watch.api.origins import Origin, Position, ReceiverLevel
from spectrum_watch.api.retention import (
    Retention,
    RetentionSetting,
    TruncatedErrorBody,
    TruncationOrder,
)
from spectrum_watch.api.selection import (
    ChannelRange,
    Extent,
    Interval,
    Observation,
    compute_edges_hz,
    convert_to_frame,
    describe_channels,
    describe_extent,
    describe_interval,
)
from spectrum_watch.api.sites import SiteChange, SiteChangeSummary, SiteEntry, SiteList
from spectrum_watch.api.traces import STAGE_NAMES, FrameTrace, StageName, TraceSpan
