import { callApi, setToken } from "./api.js";
import {
  createCard,
  createElement,
  createErrorMessage,
  createField,
  createForm,
  createNote,
} from "./dom.js";

const TOKEN_PATTERN = /^[\w-]+\.[\w-]+\.[\w-]+$/;

/** Leaves room for the other headers within the node's limit of 16 KiB. */
const MAX_TOKEN_LENGTH = 14_000;

/** Describes the caller. It selects what the pages offer; the node enforces the scopes. */
export async function readIdentity() {
  const { operator, scopes } = await callApi("/v1/identity");
  return {
    operator: operator ?? "authority",
    scopes: operator === undefined ? undefined : scopes,
    isAuthority: scopes.includes("authority"),
    mayReadAll: scopes.includes("authority") || scopes.includes("read"),
    mayConstrain: scopes.includes("constraints"),
  };
}

function describeRefusal({ message }) {
  const summary =
    (/expired/i.test(message) && "The token has expired. Sign in with a new one.") ||
    (/revoked/i.test(message) && "The token was revoked. Sign in with a new one.") ||
    "This cluster does not accept the token. Check that it was issued for this cluster.";
  return [
    createErrorMessage(new Error(summary)),
    createElement("details", {}, createElement("summary", {}, "The node's reason"), message),
  ];
}

/** `refusal` is the error with which the node refused the previous token, if it did. */
export function createSignInPage(refusal, onSignIn) {
  const input = createElement("input", {
    id: "token",
    type: "password",
    autocomplete: "off",
    required: "",
  });
  const message = createElement("div", {}, refusal && describeRefusal(refusal));
  const signIn = () => {
    const token = input.value.trim().replace(/^Bearer\s+/i, "");
    if (token.length <= MAX_TOKEN_LENGTH && TOKEN_PATTERN.test(token)) {
      setToken(token);
      onSignIn();
    } else {
      message.replaceChildren(
        createErrorMessage(
          new Error(
            `This is not a token: expected a JWT, three parts separated by dots, of at most ${MAX_TOKEN_LENGTH} characters.`,
          ),
        ),
      );
    }
  };
  return createElement(
    "div",
    { class: "sign-in" },
    createCard(
      "Sign in",
      createNote(
        "Paste a token from ",
        createElement("code", {}, "skyway token"),
        " or from your identity provider. It is kept until this tab closes.",
      ),
      createForm(
        signIn,
        createField("Token", input),
        createElement("button", { class: "primary" }, "Sign in"),
      ),
      message,
    ),
  );
}
