// Changes. One that is repeated after its failure, also after a reload, is saved at most once.

import { fetchEndFrame, getJson, MissingTokenError, QUERY_TIMEOUT_MS } from "./api.js";
import { formatTime } from "./format.js";

const COORDINATOR_REFUSAL = "the coordinator refused the change";

/**
 * Gets a "saved" event for each change of this page, which can end after its view was closed.
 * A view listens before its first request, whose answer can predate the change but arrive after it.
 */
export const changeEvents = new EventTarget();

/**
 * Sends the changes of one form, which its initial `path` and `subject` identify. A repeat goes to
 * the path of its first attempt, since the gateway identifies a change by its path too.
 */
export class ChangeSender {
  /** Holds only the latest unconfirmed change: after another, the same body is a new change. */
  #storageKey;

  constructor(path, subject = "") {
    this.path = path;
    this.#storageKey = `spectrum-watch-change ${path} ${subject}`;
  }

  postJson(body, getSavedChange) {
    const options = { method: "POST", body: JSON.stringify(body), timeoutMs: QUERY_TIMEOUT_MS };
    return this.sendChange({}, options, getSavedChange);
  }

  /**
   * Return the `answer`, and a `notice` if an earlier attempt had saved the change.
   * `getSavedChange` finds the change's `frame` and `time` in the answer.
   */
  async sendChange(parameters, options, getSavedChange = (answer) => answer) {
    const fromFrame = await fetchEndFrame();
    const digest = hashBody(options.body);
    const previous = JSON.parse(sessionStorage.getItem(this.#storageKey));
    const isRepeat = previous?.digest === digest;
    // `crypto.randomUUID` is absent from pages served over plain HTTP.
    const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
    const id = isRepeat ? previous.id : `${fromFrame}-${key}`;
    const path = (isRepeat && previous.path) || this.path;
    sessionStorage.setItem(this.#storageKey, JSON.stringify({ digest, id, path }));
    let answer;
    try {
      const headers = { "spectrum-change-id": id };
      answer = await getJson(path, parameters, { ...options, headers });
    } catch (error) {
      if (!(error instanceof MissingTokenError || error.cause?.status < 500)) {
        throw new Error(`${error.message}. If it was saved, repeating it here does not save it twice.`);
      }
      // Only the coordinator's refusal proves that no earlier attempt was saved. It would repeat it.
      if (!isRepeat || error.message.startsWith(COORDINATOR_REFUSAL)) this.#forgetChange(id);
      throw error;
    }
    this.#forgetChange(id);
    changeEvents.dispatchEvent(new Event("saved"));
    const saved = isRepeat && getSavedChange(answer);
    const notice =
      saved?.frame < fromFrame &&
      `Not saved again: an earlier attempt saved it at ${formatTime(saved.time)}, and any later ` +
        "change overrides it. Repeat it now to save it as a new change.";
    return { answer, notice };
  }

  #forgetChange(id) {
    const stored = JSON.parse(sessionStorage.getItem(this.#storageKey));
    if (stored?.id === id) sessionStorage.removeItem(this.#storageKey);
  }
}

/** Return the FNV-1a hash of a text, or of a file's attributes, so that no note is stored. */
function hashBody(body) {
  const text = body instanceof File ? `${body.name} ${body.size} ${body.lastModified}` : body;
  const addCharacter = (hash, character) => Math.imul(hash ^ character.codePointAt(0), 16777619);
  return [...text].reduce(addCharacter, 2166136261);
}
