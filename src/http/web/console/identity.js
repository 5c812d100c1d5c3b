// The response of /v1/identity for this tab's token.

let identity = null;

export const getIdentity = () => identity;

export function setIdentity(value) {
  identity = value;
}
