\set a random(1, 100000)
BEGIN;
UPDATE acc SET b = b - 1 WHERE id = :a;
UPDATE br SET b = b + 1 WHERE id = 1;
SELECT b FROM br WHERE id = 1;
END;
