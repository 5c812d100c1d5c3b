// The client of the management API, and the token of this tab.

const TOKEN_KEY = "token";
const LOGOUT_REASON_KEY = "logout_reason";
// Above the API's 10 s for a controller. A change has no timeout, because a rollback may take long.
const QUERY_TIMEOUT_MS = 25000;

export class ApiError extends Error {
  constructor({code, message, parameters = []}) {
    super(message);
    this.code = code;
    this.parameters = parameters;
  }
}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const storeToken = token => sessionStorage.setItem(TOKEN_KEY, token);

// The reload discards everything that the console has received.
export function logOut(reason = "") {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(LOGOUT_REASON_KEY, reason);
  location.reload();
}

export function takeLogoutReason() {
  const reason = sessionStorage.getItem(LOGOUT_REASON_KEY) ?? "";
  sessionStorage.removeItem(LOGOUT_REASON_KEY);
  return reason;
}

// A template tag that percent-encodes each value, so that a name is one segment of the path.
export function encodePath(strings, ...values) {
  return String.raw(strings, ...values.map(encodeURIComponent));
}

// `path` is relative to /v1/. Omits the parameters that are "" or undefined. Throws ApiError.
async function sendRequest(method, path, parameters = {}) {
  const entries = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  const hasBody = method !== "GET" && method !== "DELETE";
  const query = hasBody || entries.length === 0 ? "" : `?${new URLSearchParams(entries)}`;
  let response;
  let result;
  try {
    response = await fetch(`/v1/${path}${query}`, {
      method,
      headers: {Authorization: `Bearer ${getToken()}`},
      body: hasBody ? JSON.stringify(Object.fromEntries(entries)) : undefined,
      signal: method === "GET" ? AbortSignal.timeout(QUERY_TIMEOUT_MS) : undefined,
    });
    result = await response.json();
  } catch (error) {
    throw new ApiError({code: "unreachable",
                        message: "the API does not respond, or its certificate is not trusted"});
  }
  if (response.status === 401) logOut("The token is wrong, or its administrator was deleted.");
  if (!response.ok) throw new ApiError(result.error);
  return {status: response.status, result};
}

export const callApi = async (...request) => (await sendRequest(...request)).result;

// The API answers a repeated creation with the earlier object, which the user would mistake for an
// empty volume or a current snapshot.
export async function createObject(path, parameters) {
  const {status, result} = await sendRequest("POST", path, parameters);
  if (status === 201) return result;
  throw new ApiError({code: "already_exists", message: `'${result.name}' already exists`});
}
