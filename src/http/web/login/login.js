// Verifies a token, and then loads the console, whose files need that token too.

import {callApi, getToken, logOut, storeToken, takeLogoutReason} from "./api.js";

const page = document.getElementById("login");
const form = page.querySelector("form");

function showForm(errorText) {
  page.hidden = false;
  form.querySelector("[role=alert]").textContent = errorText;
  form.querySelector("button").disabled = false;
  form.token.value = getToken() ?? "";
  form.token.focus();
}

function setTokenCookie(token, lifetimeSeconds) {
  document.cookie =
    `symblock_token=${token}; Path=/console/; Max-Age=${lifetimeSeconds}; Secure; SameSite=Strict`;
}

function loadStyleSheet(href) {
  return new Promise((onload, onerror) => document.head.append(
    Object.assign(document.createElement("link"), {rel: "stylesheet", href, onload, onerror})));
}

// All tabs share the cookie, so only one loads at a time.
function loadConsole() {
  return navigator.locks.request("symblock_token", async () => {
    setTokenCookie(getToken(), 60);
    try {
      const [module] = await Promise.all(
        [import("/console/main.js"), loadStyleSheet("/console/console.css")]);
      return module;
    } finally {
      setTokenCookie("", 0);
    }
  });
}

async function logIn() {
  let identity;
  try {
    identity = await callApi("GET", "identity");
  } catch (error) {
    if (error.code !== "unauthenticated") showForm(`The cluster is unreachable: ${error.message}.`);
    return;
  }
  // A page cannot retry a failed import, so that failure needs the logout's reload.
  const module = await loadConsole().catch(() => logOut("The console did not load. Try again."));
  if (!module) return;
  page.remove();
  module.startConsole(identity);
}

form.addEventListener("submit", event => {
  event.preventDefault();
  const token = form.token.value.trim();
  if (!/^[\w-]{1,200}$/.test(token)) return showForm("That is not a token.");
  form.querySelector("button").disabled = true;
  storeToken(token);
  logIn();
});

if (getToken()) logIn();
else showForm(takeLogoutReason());
