"""For scripts/check-openapi: a request that gets a 503 is sent again, as the API tells its clients to.

On a busy machine a node may be unsure for a while. Every check is made of the reply that follows, and a 503 that lasts is a failure.
"""

import time

from requests.adapters import HTTPAdapter

PATIENCE = 60  # seconds
send_once = HTTPAdapter.send
patient = True  # until one has lasted, since the run has then failed anyway


def send(self, request, **options):
    global patient
    deadline = time.monotonic() + PATIENCE
    while (response := send_once(self, request, **options)).status_code == 503 and patient:
        if time.monotonic() > deadline or "Retry-After" not in response.headers:
            patient = False
            break
        response.close()
        time.sleep(1)
    return response


HTTPAdapter.send = send
