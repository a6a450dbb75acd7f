\set a random(1, 100000)
\set t random(1, 40)
\set b random(1, 4)
\set d random(-5000, 5000)
BEGIN;
UPDATE acc SET b = b + :d WHERE id = :a;
SELECT b FROM acc WHERE id = :a;
UPDATE tel SET b = b + :d WHERE id = :t;
UPDATE br SET b = b + :d WHERE id = :b;
INSERT INTO hist VALUES (:a, :t, :b, :d);
END;
