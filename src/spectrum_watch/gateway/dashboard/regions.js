// The receivers' regions over time, and which of them a map covers.

export class Regions {
  /** Each version's `fromFrame`, and its receivers' `indexes` into `names`. Oldest first. */
  #versions = [];

  /** `assignments` are those of `/v1/regions`. */
  constructor(assignments) {
    this.key = JSON.stringify(assignments);
    this.names = [...new Set(assignments.flatMap((item) => Object.values(item.regions)))].sort();
    for (const { from_frame, regions } of assignments) {
      const indexes = [...(this.#versions.at(-1)?.indexes ?? [])];
      for (const [id, name] of Object.entries(regions)) indexes[id] = this.names.indexOf(name);
      this.#versions.push({ fromFrame: from_frame, indexes });
    }
  }

  /** Return the regions in which under half of the roster contributed, as the gateway defines it. */
  listUncovered({ frame, contributors, excluded }) {
    const { indexes } = this.#versions.findLast((item) => item.fromFrame <= frame);
    const balances = new Int32Array(this.names.length);
    for (const [ranges, weight] of [
      [contributors, 1],
      [Object.values(excluded).flat(), -1],
    ]) {
      for (const [first, last] of ranges) {
        for (let id = first; id <= Math.min(last, indexes.length - 1); id++)
          balances[indexes[id]] += weight;
      }
    }
    return this.names.filter((_, index) => balances[index] < 0);
  }
}
