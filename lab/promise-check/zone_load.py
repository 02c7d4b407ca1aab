"""Synchronizes changing files of zones, also concurrently. The zones lie far from the other plans."""

import asyncio
import json
import time
from random import Random
from typing import Any

from airspace import format_time
from load import Client, Load

Record = dict[str, Any]

SOURCE = "national"
REFERENCE_PREFIX = f"zones/{SOURCE}/"
AREA_COUNT = 6
# Every file closes the center of these areas, under one of two identifiers.
PERMANENT_AREAS = range(3)


def get_area(identifier: str) -> int:
    return int(identifier.split("-")[0])


class ZoneLoad:
    def __init__(self, load: Load, random: Random) -> None:
        self.load = load
        self.random = random
        self.client = Client("zones", "city")
        start = int(time.time()) // 60 * 60 + 7200
        self.window = {"startDateTime": format_time(start), "endDateTime": format_time(start + 120)}

    def create_zone(self, identifier: str, radius_m: int) -> Record:
        area = get_area(identifier)
        layer = {"lower": 0, "lowerReference": "AGL", "upper": 120, "upperReference": "AGL", "uom": "m"}
        geometry = {"type": "Point", "coordinates": [6 + area, 46], "extent": {"subType": "Circle", "radius": radius_m}}
        properties: Record = {"identifier": identifier, "country": "CHE", "type": "PROHIBITED", "variant": "COMMON"}
        properties |= {"limitedApplicability": [self.window]}
        return {"type": "Feature", "geometry": geometry | {"layer": layer}, "properties": properties}

    def choose_radii(self) -> dict[str, int]:
        areas = [area for area in range(AREA_COUNT) if area in PERMANENT_AREAS or self.random.random() < 0.7]
        return {f"{area}-{self.random.choice('aaab')}": self.random.choice([100, 100, 700]) for area in areas}

    async def synchronize_zones(self, radius_by_identifier: dict[str, int], is_truncated: bool = False) -> None:
        features = [self.create_zone(*item) for item in radius_by_identifier.items()]
        text = json.dumps({"type": "FeatureCollection", "features": features})
        body = {"operator": self.client.operator, "source": SOURCE}
        body["zones"] = text[: self.random.randrange(len(text))] if is_truncated else text
        fields = {"radii": radius_by_identifier, "is_truncated": is_truncated}
        await self.load.send_request("zone_sync", self.client, "/v1/zones/sync", body, **fields)

    async def run_operations(self) -> None:
        while not self.load.is_stopping:
            files = [self.choose_radii() for _ in range(self.random.choice([1, 1, 2, 3]))]
            await asyncio.gather(*map(self.synchronize_zones, files))
            await self.synchronize_zones(files[0], is_truncated=self.random.random() < 0.3)
            await asyncio.sleep(self.random.uniform(0, 1))
