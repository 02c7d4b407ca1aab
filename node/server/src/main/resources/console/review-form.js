// The editor that revises or dismisses one quarantined plan.

import { callApi, ignoreStatus, readPlan } from "./api.js";
import { postChange } from "./changes.js";
import { createButton, createCard, createElement, createNote, createPlanLink } from "./dom.js";
import { clearContent, replaceContent } from "./dom-update.js";
import { describeConflict } from "./plan-detail.js";
import { createPlanBadge, describeReview } from "./plan-state.js";

const MAX_REFERENCE_LENGTH = 128;

/** Without another reference, an unchanged revision would be the quarantined plan itself. */
const REFERENCE_SUFFIX = " (revised)";

function createDraft(plan) {
  const prefix = [...plan.reference].slice(0, MAX_REFERENCE_LENGTH - REFERENCE_SUFFIX.length);
  const reference = prefix.join("") + REFERENCE_SUFFIX;
  return JSON.stringify({ ...plan, reference, rule_version: undefined }, null, 2);
}

function parseDraft(text) {
  try {
    return JSON.parse(text) || {};
  } catch (error) {
    throw new Error(`The plan is not valid JSON: ${error.message}`);
  }
}

async function checkRevision(id, plan) {
  const answer = await callApi(`/v1/plans/${id}/review/check`, { body: plan });
  const isSaved = await readPlan(answer.id).catch(ignoreStatus(404));
  const prefix = isSaved
    ? ["Change the reference: this repeats the saved plan ", createPlanLink(answer.id), ", "]
    : "Not filed. It would now be ";
  return [
    createElement("p", {}, prefix, createPlanBadge(answer)),
    answer.conflict && describeConflict(answer.conflict),
  ];
}

/** A review whose revision was not filed, because of a failure, is completed by repeating it. */
export async function needsReview({ status, review }) {
  if (review?.revision) {
    return !(await readPlan(review.revision).catch(ignoreStatus(404)));
  }
  return status === "quarantined" && !review;
}

/** Shows the results in `outcome`, and calls `onReview` after each attempt to review. */
export function createReviewForm({ id, plan }, outcome, onReview) {
  const draftKey = `skyway-draft-${id}`;
  const oninput = () => {
    sessionStorage.setItem(draftKey, editor.value);
    clearContent(outcome);
  };
  const editor = createElement(
    "textarea",
    {
      id: "revision",
      rows: 18,
      spellcheck: "false",
      "aria-label": "Revised plan as JSON",
      oninput,
    },
    sessionStorage.getItem(draftKey) ?? createDraft(plan),
  );
  const postReview = async (request) => {
    const { review, revision } = await postChange(
      `review ${id}`,
      `/v1/plans/${id}/review`,
      request,
    ).finally(onReview);
    sessionStorage.removeItem(draftKey);
    const verdict = revision && [". When filed: ", createPlanBadge(revision)];
    return createElement("p", {}, describeReview(review), verdict);
  };
  const showOutcome = async (runAction) => {
    await replaceContent(outcome, async () => runAction());
    outcome.scrollIntoView({ block: "nearest" });
  };
  const createAction = (label, attributes, runAction) =>
    createButton(label, () => showOutcome(runAction), attributes);
  const card = createCard(
    "Review",
    createNote(
      "Name fewer corridors, or name exactly which ones by removing at_least. ",
      "The revision belongs to the plan's operator. Only the first review counts.",
    ),
    editor,
    createElement(
      "div",
      { class: "toolbar" },
      createAction("Check", { id: "check-revision" }, () =>
        checkRevision(id, parseDraft(editor.value)),
      ),
      createAction("File revision", { id: "file-revision", class: "primary" }, () =>
        postReview({ action: "revise", plan: parseDraft(editor.value) }),
      ),
      createAction(
        "Dismiss",
        { id: "dismiss" },
        () => confirm("Dismiss this plan without a revision?") && postReview({ action: "dismiss" }),
      ),
    ),
  );
  return createElement("div", { "data-key": id }, card);
}
