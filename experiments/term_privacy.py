"""What an aggregator can infer about a receiver's matrix from its answers to many frames.

    python -m experiments.term_privacy

Two channels' terms correlate over time if their columns do. This prints how well those
correlations predict the columns' squared inner products, for a covariance query's terms and for a
SOMP scan's proposals. See journal/decisions/fusion/covariance-method.md.
"""

from dataclasses import replace

import numpy as np

from spectrum_watch.recovery.covariance.fusion import plan_scan
from spectrum_watch.recovery.covariance.query import CovarianceQuery, encode_channels
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import REPORT_SCAN, Query, State
from spectrum_watch.recovery.sums import sum_payloads

CHANNELS = np.arange(150) * 27
FRAME_COUNTS = 1_000, 10_000, 100_000


def main() -> None:
    generator = np.random.default_rng(0)
    pursuit = LocalPursuit(generator.standard_normal((64, 4096), np.float32))
    columns, pairs = pursuit.matrix.columns[CHANNELS], np.triu_indices(len(CHANNELS), 1)
    products, amplitudes = (columns @ columns.T)[pairs], 10 ** generator.uniform(0, 1.5, 150)
    dense = plan_scan(pursuit.shape, CovarianceQuery(encode_channels(CHANNELS), 0), 800)
    scan = Query(
        (), (), (State(0, REPORT_SCAN),), dense.proposal_threshold, dense.rice_bits
    ).encoded
    rows: dict[str, list[object]] = {"Covariance terms": [], "SOMP proposals, empty band": []}
    for frame in range(FRAME_COUNTS[-1]):
        noise = generator.standard_normal(64, np.float32)
        values = (noise + amplitudes * generator.standard_normal(150) @ columns).astype("<f4")
        answer = pursuit.answer_query(replace(dense, frame=frame).encoded, values.tobytes())
        rows["Covariance terms"].append(np.frombuffer(answer, np.uint8, 150).astype(float) ** 2)
        total, _ = sum_payloads(
            pursuit.shape, scan, {0: pursuit.answer_query(scan, noise.tobytes())}
        )
        rows["SOMP proposals, empty band"].append(total.votes[CHANNELS])
    print("| Answers | Frames | Correlation with the squared inner products | With the signed |")
    for name, values in rows.items():
        for count in FRAME_COUNTS:
            estimates = np.corrcoef(np.array(values[:count], float).T)[pairs]
            squared, signed = (np.corrcoef(estimates, x)[0, 1] for x in (products**2, products))
            print(f"| {name} | {count:,} | {squared:.2f} | {signed:.2f} |")


if __name__ == "__main__":
    main()
