import { Configuration, DefaultApi } from "./typescript-axios";

async function fileFlight() {
  const api = new DefaultApi(
    new Configuration({
      basePath: process.env.SKYWAY_ENDPOINT,
      accessToken: process.env.SKYWAY_TOKEN,
    }),
  );
  const start = new Date(Date.now() + 600_000).toISOString();
  const end = new Date(Date.now() + 660_000).toISOString();
  const reservations = [{ cells: ["8926cb91287ffff"], layers: [0], start, end }];
  const verdict = (await api.submitPlan({ operator: "acme", reference: "order", reservations }))
    .data;
  const clearance = (await api.getClearance(verdict.id, verdict.session)).data;
  console.log(verdict.status, clearance.denial);
}

fileFlight();
