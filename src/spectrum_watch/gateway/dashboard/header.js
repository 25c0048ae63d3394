// The header's summary of the present, and the list of problems.

import { hasToken, signOut } from "./api.js";
import { createBadge, createElement, createMetric } from "./dom.js";
import { isMarginLow } from "./live.js";
import { updateChildren } from "./refresh.js";

export function renderHeader(live) {
  const { status, error, streamError } = live;
  const problems = error ? [error] : [...(status?.problems ?? [])];
  if (streamError && !error) problems.unshift(`The map stream failed (${streamError}). Retrying.`);
  const banner = document.getElementById("problems");
  banner.hidden = !problems.length;
  updateChildren(banner, [new Text(problems.join(" · "))]);
  Object.assign(document.getElementById("sign-out"), { hidden: !hasToken(), onclick: signOut });
  if (!status) return;
  const { latency, contributor_count, roster_size, quorum_margin, uncovered_regions } = status;
  const mapTime = live.band.getTime(live.endFrame - 1);
  const formatCurrent = (text) => (live.describeStaleness() || !status.last_map_status ? "–" : text);
  updateChildren(document.getElementById("summary"), [
    createMetric("Receivers", formatCurrent(`${contributor_count}/${roster_size}`)),
    createMetric("Margin", formatCurrent(`${quorum_margin > 0 ? "+" : ""}${quorum_margin}`)),
    createMetric(
      "Regions",
      formatCurrent(uncovered_regions.length ? `${uncovered_regions.length} missing` : "all"),
    ),
    createMetric("Idle under", formatCurrent(createDetectionLimit(status))),
    createMetric("Latency p99", formatCurrent(latency ? `${latency.p99_ms.toFixed(0)} ms` : "–")),
    createMetric("Map (UTC)", status.last_saved_time ? mapTime.slice(11, 19) : "–"),
    createElement("span", { id: "state", role: "status" }, createStateBadge(live)),
  ]);
}

/** A dense band raises the limit, and hides the emitters under it. */
function createDetectionLimit({ detection_limit_db, last_map_status }) {
  const text = detection_limit_db?.toFixed(1).concat(" dB") ?? "unknown";
  return createElement(last_map_status === "ok" ? "span" : "span.warning", {}, text);
}

function createStateBadge(live) {
  const { last_map_status, uncovered_regions, quorum_margin, roster_size } = live.status;
  if (live.describeStaleness() || !last_map_status) return createBadge("stale");
  const isResolved = last_map_status === "ok" || live.status.last_map_method === "covariance";
  if (!isResolved) return createBadge(last_map_status);
  if (uncovered_regions.length) return createBadge("degraded", "partial");
  if (isMarginLow(quorum_margin, roster_size)) return createBadge("degraded", "low margin");
  return live.hasCurrentMap() ? createBadge("live") : createBadge("stale", "connecting");
}
