// The receivers' regions, and which of them a map covers.

export class Regions {
  #indexes;

  constructor(receivers) {
    this.names = [...new Set(receivers.map((item) => item.region))].sort();
    this.#indexes = receivers.map((item) => this.names.indexOf(item.region));
  }

  /** Return whether the region of every receiver on the map's roster is known. */
  includesRoster({ contributors, excluded }) {
    const ranges = [contributors, ...Object.values(excluded)].flat();
    return ranges.every(([, last]) => last < this.#indexes.length);
  }

  /** Return the regions in which under half of the roster contributed, as the gateway defines it. */
  listUncovered({ contributors, excluded }) {
    const balances = new Int32Array(this.names.length);
    for (const [ranges, weight] of [
      [contributors, 1],
      [Object.values(excluded).flat(), -1],
    ]) {
      for (const [first, last] of ranges) {
        for (let id = first; id <= Math.min(last, this.#indexes.length - 1); id++)
          balances[this.#indexes[id]] += weight;
      }
    }
    return this.names.filter((_, index) => balances[index] < 0);
  }
}
