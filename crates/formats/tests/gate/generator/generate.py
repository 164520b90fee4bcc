"""Prints the records of every layout with every payload, and their ground truth, as JSON.

The loggers write the time of the run, so the output is committed. To add a payload or a layout, install
requirements.txt, the npm packages that write_node.js requires and Monolog 2, and run in this directory:

    python3 generate.py | zstd -19 --long -f -o ../layouts.json.zst
"""

import json
import os
import random
import subprocess
import sys
import time
import uuid
from typing import Any

from payloads import PAYLOADS

Record = dict[str, Any]
ID_NAMES = ["request_id", "trace_id"]
WRITER_COMMANDS = [[sys.executable, "write_python.py"], ["node", "write_node.js"], ["php", "write_monolog.php"]]
BANNER_RECORD_COUNT = 150
REQUEST_COUNT = 40
MESSAGES = ["request received", "card charged", "request completed"]


def create_uuid(generator: random.Random) -> str:
    return str(uuid.UUID(int=generator.getrandbits(128), version=4))


def build_plan(id_name: str, generator: random.Random) -> list[Record]:
    """Returns startup records without IDs, ordinary requests, and then one request for each payload."""
    banner: Record = {"kind": "banner", "level": "info", "fields": {}, "context": {}}
    plan = [{**banner, "message": f"loaded module number {index} of the shop"} for index in range(BANNER_RECORD_COUNT)]
    recent_time = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(time.time() - 600))
    for payload_name in [None] * REQUEST_COUNT + list(PAYLOADS):
        own_id = create_uuid(generator) if id_name == "request_id" else generator.randbytes(16).hex()
        base = {"kind": "ordinary", "level": "info", "fields": {}, "context": {id_name: own_id}}
        records = [{**base, "message": message} for message in MESSAGES]
        if payload_name:
            text = json.dumps(PAYLOADS[payload_name]).replace("RECENT_TIME", recent_time)
            text = text.replace("OTHER_TRACE", generator.randbytes(16).hex())
            message, fields = json.loads(text.replace("OTHER_UUID", create_uuid(generator)))
            records.insert(2, {**base, "kind": payload_name, "level": "error", "message": message, "fields": fields})
        plan += records
    return plan


def main() -> None:
    generator, start_time = random.Random(1), time.time()
    layouts = {}
    for id_name in ID_NAMES:
        plan = build_plan(id_name, generator)
        for command in WRITER_COMMANDS:
            output = subprocess.check_output(command, input=json.dumps(plan), text=True, env=os.environ | {"TZ": "UTC"})
            for layout, texts in json.loads(output).items():
                layouts[f"{layout}-{id_name}"] = [
                    {
                        "kind": record["kind"],
                        "level": record["level"],
                        "id": record["context"].get(id_name),
                        "text": text,
                    }
                    for record, text in zip(plan, texts, strict=True)
                ]
    json.dump({"start_time": int(start_time), "end_time": int(time.time()) + 1, "layouts": layouts}, sys.stdout)


if __name__ == "__main__":
    main()
