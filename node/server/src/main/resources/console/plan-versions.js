// The versions of a flight or a closure, from its first plan through its amendments.

import { callApi, createCursor, ignoreStatus, REDACTED_ID } from "./api.js";
import { createCard, createErrorMessage, createNote } from "./dom.js";
import { addClearance, createPlanTable, readEntry } from "./plan-state.js";

const MAX_VERSION_COUNT = 100;

/** Lists the next plans with the labels of `version`, which usually include its amendments. */
async function listSuccessors({ operator, reference, position }) {
  const after = await createCursor(position);
  const query = { operator, reference, after, limit: MAX_VERSION_COUNT, include: "plan" };
  return (await callApi("/v1/plans", { query }).catch(ignoreStatus(403)))?.plans ?? [];
}

export class PlanVersions {
  /** The replaced versions of one plan, which no longer change. */
  #replacedEntries = [];

  /** Returns false for a plan that has only one version. */
  async createCard(entry) {
    const originalId = entry.original_id;
    if (originalId === entry.id && !entry.replaced_by) {
      return false;
    }
    try {
      const entries = await this.#listVersions(originalId);
      return (
        entries.length > 1 &&
        createCard(
          "Versions",
          entries.length > MAX_VERSION_COUNT &&
            createNote(`The newest ${MAX_VERSION_COUNT} of ${entries.length}.`),
          await createPlanTable(entries.slice(-MAX_VERSION_COUNT)),
        )
      );
    } catch (error) {
      return createCard("Versions", createErrorMessage(error));
    }
  }

  /** A withdrawal is another plan with its own `original_id`, which its target's operator may not read. */
  async #listVersions(originalId) {
    const entries = this.#replacedEntries[0]?.id === originalId ? [...this.#replacedEntries] : [];
    let nextId = entries.length > 0 ? entries.at(-1).replaced_by : originalId;
    let successors = [];
    while (nextId && nextId !== REDACTED_ID) {
      const listedVersion = successors.find(({ id }) => id === nextId);
      const version = listedVersion ?? (await readEntry(nextId).catch(ignoreStatus(403)));
      if (version?.original_id !== originalId) {
        break;
      }
      if (
        !listedVersion &&
        version.replaced_by &&
        version.reference === entries.at(-1)?.reference
      ) {
        successors = await listSuccessors(version);
      }
      entries.push(await addClearance(version));
      nextId = version.replaced_by;
    }
    this.#replacedEntries = entries.filter((version) => version.replaced_by);
    return entries;
  }
}
