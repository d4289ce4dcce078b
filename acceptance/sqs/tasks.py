"""A Celery application. Each task notes in a file of the current folder that it has begun, and that it has ended."""
import os
import time
from pathlib import Path

from celery import Celery

app = Celery("tasks", broker=f"sqs://acme:any@{os.environ['SQS_ADDRESS']}")
app.conf.update(task_acks_late=True, broker_transport_options={"region": "any", "is_secure": False, "visibility_timeout": 10})


@app.task
def work(name):
    is_repeat = Path(f"{name}.begun").exists()
    Path(f"{name}.begun").touch()
    if name == "interrupted" and not is_repeat:
        time.sleep(600)
    Path(f"{name}.ended").touch()


if __name__ == "__main__":
    app.send_task("tasks.work", ["delayed"], countdown=6)
    app.send_task("tasks.work", ["quick"])
    app.send_task("tasks.work", ["interrupted"])
