import { Configuration, DefaultApi } from "./typescript-fetch";

async function fileFlight() {
  const api = new DefaultApi(
    new Configuration({
      basePath: process.env.SKYWAY_ENDPOINT,
      accessToken: process.env.SKYWAY_TOKEN,
    }),
  );
  const start = new Date(Date.now() + 600_000);
  const end = new Date(Date.now() + 660_000);
  const reservations = [{ cells: ["8926cb91287ffff"], layers: [0], start, end }];
  const verdict = await api.submitPlan({
    plan: { operator: "acme", reference: "order", reservations },
  });
  const clearance = await api.getClearance({ id: verdict.id, skywaySession: verdict.session });
  console.log(verdict.status, clearance.denial);
}

fileFlight();
