// The text that users read for the API's codes.

const LABELS = {
  annotate: "note",
  acknowledge: "acknowledgement",
  suppress: "suppression",
  reopen: "reopening",
  add: "addition",
  retire: "retirement",
  dc_offset: "DC offset",
  faulty: "contributing with a problem",
  frame_insufficient: "too few others answered",
  not_on_roster: "not on the roster",
};

export const EXCLUSION_CAUSES = {
  offline: "It is not connected",
  late: "It answered after the deadline",
  no_measurement: "Its radio skipped the frame",
  radio_silent: "Nothing had arrived from its radio when it was asked",
  unproven_time: "It cannot prove that its radio's clock labelled the frame correctly",
  invalid: "Its measurement is zero, repeated or not finite",
  quarantined: "An administrator excluded it",
};

export const getLabel = (code) => LABELS[code] ?? code.replaceAll("_", " ");
