// Sign-in through the OpenID provider. The tab keeps the flow, so no other tab's link can finish it.

import { getJson, postJson } from "./api.js";
import { createElement } from "./dom.js";
import { createForm } from "./forms.js";

const FLOW_KEY = "quayvox-openid-flow";

/** Returns an element that gets the provider's button, if the control node has a provider. */
export function createProviderSection() {
  const section = createElement("div", { className: "provider", hidden: true });
  const startSignIn = async () => {
    const { url, flow } = await postJson("/v1/openid/authorization", { redirect_uri: `${location.origin}/` });
    sessionStorage.setItem(FLOW_KEY, flow);
    location.assign(url);
  };
  /** @param {{name: string | null}} provider */
  function renderProvider({ name }) {
    section.hidden = !name;
    if (name)
      section.append(
        createForm([], `Sign in with ${name}`, startSignIn),
        createElement("p", "secondary", "Or use a local account:"),
      );
  }
  // The password form reports a node that does not answer.
  getJson("/v1/openid").then(renderProvider, () => {});
  return section;
}

/**
 * Removes the provider's answer from the address bar, and resolves to its session token.
 * @returns {Promise<string> | null} Null unless the provider has redirected to this page.
 */
export function finishProviderSignIn() {
  const { code, state, error } = Object.fromEntries(new URLSearchParams(location.search));
  if (!code && !error) return null;
  history.replaceState(null, "", "/");
  const flow = sessionStorage.getItem(FLOW_KEY);
  sessionStorage.removeItem(FLOW_KEY);
  if (!flow) return Promise.reject(new Error("That sign-in was already used, or started in another tab."));
  if (error) return Promise.reject(new Error(`The identity provider answered "${error}".`));
  return postJson("/v1/openid/session", { flow, code, state: state ?? "" }).then(({ token }) => token);
}
